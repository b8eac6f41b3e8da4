# Revocations: END decides the pay, and every router confirms

## Problem
A worker that was revoked before its stream ended must earn nothing, and one that was revoked afterwards must keep its pay. No message
orders the leader's END and the ledger's revocation, so 0.4.0 ordered them by clocks: first by dates, then by intervals on the monotonic
clocks of each service. That cost 30 bytes in END, 29 for each clock in a settlement, 20 in each response and two columns. It was still wrong
whenever no process had read both clocks ([history-8](bugs/history-8-clock-step-pays-revoked-worker.md),
[markers-2](bugs/markers-2-unread-clock-orders-by-date.md)).

Separately, a command reported success as soon as the ledger had the revocation. Routers that were cut off together kept accepting the key
([unread-8](bugs/unread-8-revoked-key-in-a-partition.md)) or the secret ([operations-3](bugs/operations-3-stale-secrets-stop-the-fleet.md)).

## The rule
A revocation takes effect at a router when it arrives there. END records whether the leader had it (`revoked_epoch`), and the ledger pays
what the settlement says. The command's success is the message that orders the two events: every END that is proposed after it has the
revocation.

| Option for the pay | Verdict |
|---|---|
| The ledger decides at the settlement | Takes earned pay from a stream whose settlement was delayed ([lifecycle-2](bugs/lifecycle-2-ended-stream-loses-its-pay.md)). |
| Clocks | The two bugs above. |
| The leader asks the ledger before END | Puts the ledger on the path of every answer. |
| **END alone** | Chosen. The prototype changed one line, closed both bugs and failed six tests of the clock order. A settlement no longer loads its payee's revocations. |

| Option for the confirmation | Verdict |
|---|---|
| Each process reports the ledger's sequence number | A router that has lost only the ledger gets the entry from its peers, and could never confirm. A restore reuses numbers. |
| The answering router pushes the entry | Faster, but the admin token could then revoke without the ledger. |
| Routers report to the ledger, and the command waits there | Needs no `--router-url`, but the ledger does not know which routers exist. |
| **The answering router asks every process whether it has the entry** | Chosen. The existing paths spread it. |

Three details make "every router" true:
- A process confirms only once the entry is in its file. Otherwise a crash of all routers during an outage of the ledger would undo a success.
- A router's own processes say which processes it has. Gossip may not know one that is down, and remembers one that was removed.
- The routers are those that any answering process knows, **including the ones that gossip has forgotten** without a retirement. A long
  partition is exactly the case in which a router is forgotten. So `drain` now reaches that list in every process.

The commands record the revocation before they look at the routers' options, so a wrong option does not leave a leaked key valid.
`retire` of a signing secret used the ledger only with `--permanent`. That is now the default, since a file alone confirms nothing.

## Costs
Revoking a worker through the management API of an idle cluster of three routers took 306, 325 and 407 ms, against 20, 20 and 21 ms in 0.4.0
(medians of five, run alternately). Most of that is the wait for each process's next heartbeat to the ledger and for its next write of the file.

- While any router is down, no revocation succeeds, although all running routers enforce it.
- A leader that is cut off pays a revoked worker. The command has then failed, and `volunteer clawback` reverses the payment.
- Releases up to 0.3.0 wrote no `revoked_epoch`, and left the decision to the ledger. A stream that they ended and did not settle now pays its
  worker in any case. If an older ledger had withheld a payment and the routers stopped before SETTLED, the repeat is logged as a
  conflict, and no credit moves. Keeping either case exact would have kept the lookup of revocations in every settlement.
- `drain` is trusted. A router that is retired while it runs beyond a partition is not awaited.
- END keeps two unused fields, because its format is positional.
