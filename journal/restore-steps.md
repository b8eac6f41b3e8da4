# The steps of a restore

## The problem

A restore loses earnings and the withdrawals of those earnings together. The operator can repeat the withdrawals, but
not the earnings. An independent test of release 0.6.0 (run by a model) showed three results of the manual's steps:

| Case | Expected | Got |
|---|---|---|
| A payout of pay that the backup still withholds | At most 1,250 credits sent | 2,000 |
| A payout or clawback of 30 lost credits | A balance of 40 | 10 |
| 80 stale reservations on a busy cluster | All released | None, because the list showed the 50 newest |

## The rule

A repeated withdrawal takes only earnings that the backup has. That needs each worker's balance as of the restore.

| Option | Result |
|---|---|
| The ledger notices the restore, and keeps each balance as of then | Not built. A restored dump looks like any start. Only a router that knows a later commit can tell, and each settlement would have to compare an epoch. |
| The command subtracts the pay of receipts since the restore | Not built. The sum and the balance are two reads, and a busy worker settles between them. The manual keeps it for a restore that routers have already used. |
| A transfer credits the lost earnings at the operator's expense | Not built. It needs the same balance to know what was lost, and a new kind of transfer in every audit. |
| **The routers are stopped while the transfers are repeated** | Chosen. The balance is then exact, and no wallet can spend credits whose payment was returned. It replaces the restart that the steps already had. |

A sent payout is a fact, so `--already-sent` records it without asking the audits. It takes released pay first, then
withheld pay, and at most the balance. Its transfer may therefore be smaller than the money sent, or absent. Two fences
make that result final, because a repeat or a delayed copy would otherwise take later earnings. It is a field of
`WithdrawEarnings` and stores no new format, so it needs no cluster version. That matters, because a restored ledger
gets its version from the routers, which are stopped.

The ledger cannot know which streams an operator's clawback was for. So that stays the operator's decision, by the receipts.

## Stale reservations

A time alone cannot select them: with a recent backup, some of those streams still run or have a settlement pending.
`receipt release-ended` asks the routers about each open receipt. A stream that they report as settled, but which the ledger
has open, has lost its settlement. An unknown stream counts as ended only after 60 s, because a reservation precedes the
acceptance, and only with the router's own message, because a proxy's 404 would release every running stream.

## Results and cost

With the new steps, the three cases give the expected values on real processes, the last with 80 clients.
The cluster accepts no request until the transfers are repeated, and running streams wait for the routers' start.
The release sends one HTTP request for each open receipt, 16 at a time. It was not timed at the peak's 60,000.
