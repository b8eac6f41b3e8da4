# Ledger schema 2: transfers, lasting receipts and reports

## Problem

Running the product as an operator showed four gaps. Earnings could never leave the ledger, and nothing could be
refunded. Ten minutes after a stream, its receipt had no time, model, key or end reason. A payment webhook needed the
whole secrets file, and 1,000 enrolments took 209 s as commands. A user who cancelled requests until the own worker was
assigned moved 25,000 credits, and no view showed it. None of this may slow reservations and settlements.

## Decisions

**One table of transfers.** A deposit, a refund, a receipt refund, a payout and a clawback are all "this amount, once
for this account, kind and id". So `deposits` became `transfers`, with one idempotency rule and one listing. Keeping
`deposits` beside a second table would have made the migration instant, at the price of two of everything. The copy took
2.6 s on SQLite and 3.7 s on PostgreSQL for 1,000,000 deposits and 2,000,000 receipts (one run each, on a busy machine).

"Refund" means two things, and operators need both: credits leave a wallet because the payment was returned, or a charge
comes back because the answer was bad. The second is paid from the operator's revenue, which may go negative. Requiring
enough revenue would refuse nearly every such refund, because a worker that is not replaced earns the whole charge.

A worker's payouts could be summed from `transfers` on demand. They are also stored in `withdrawals`, because otherwise
a deleted payout row would pay the worker twice and the audit would still balance.

**No index by worker.** A settlement sets `worker_id`. An index on it would rule out PostgreSQL's heap-only update, so
every settlement would write all three indexes. This was reasoned, not measured. The search instead reads the primary key
backwards, with an optional start time: 0.2 to 0.3 s for 2,000,000 receipts without a match. Such searches can be started
over HTTP, and revocations are read on the same connections, so at most three run at once and the service ends each at its timeout.

**Handoffs are counted in the ledger.** A router's count would end with the worker's connection. A settlement names the
replaced workers, so the count is applied once, in the row that holds the earnings.

## Cost

`python -m benchmarks.ledger_throughput DIR --receipts 2000000 --rates 16000 48000 --seconds 12`, on an otherwise idle
32-core AMD EPYC with PostgreSQL 18, alternating 4ff8440 and 87cdc5f three times. The new version's load also sends what
the new fields carry: a model name of 21 characters, a key id of 20 instead of 3, and a handoff in 5% of the settlements.

| | Schema 1 | Schema 2 |
|---|---|---|
| p50 at 16,000 operations/s, ms | 36, 36, 35 | 35, 35, 36 |
| p99 there, ms | 62, 71, 59 | 55, 57, 62 |
| Cores of the service and the primary there | 2.30, 2.27, 2.11 | 2.13, 2.13, 2.33 |
| Maximum operations/s | 37,300, 38,100, 41,300 | 34,000, 33,600, 35,100 |

At twice the peak there is no difference. The maximum fell by 11%, to four times the peak. A batch is limited to 256 KiB
and operations are now larger, which may explain part of that; it was not tested.

## Self-dealing

| Test | Result |
|---|---|
| The wallet's share of cancelled requests | Rejected on paper: it names everyone who uses a Stop button, and misses a stop string that only the own worker avoids. |
| Mean payment to one worker over five times the mean charge elsewhere | Finds both. On a running cluster it missed the first trial. |
| That, or the same ratio of the sums | Chosen. |

The wrong guess was that a client cannot choose its worker. Placement prefers the router's own workers, so with five
workers the own one was assigned on the first try, twice, and there was no other receipt to compare with. The chosen test
also lists an honest wallet with one very long answer, so it only reports. It took 9 to 11 s for 2,000,000 receipts of
different pairs. Not done: preventing it. A user who spreads the credits over many wallets and workers is not listed.
