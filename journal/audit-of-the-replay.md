# The audit replays the stored log

## The problem

`ledger audit` read dirty pages from the cache. After [recovery-1](bugs/recovery-1-replay-on-another-database.md) it exited with 0 although 3,028 wallets were gone, and it would have passed before a backup whose log cannot be replayed.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A second cache replays up to the head of a snapshot, for one shard of the pages at a time | Chosen. It uses the code of a start, and the audit's undo log gives the memory's state at that head. |
| One replay of all pages | It doubles the service's memory, which is 2.6 GB of 4 GB at the peak. |
| Compare each row of each batch with the memory | It needs a set of all rows that a later batch overwrites, and misses a row that only the memory has. |
| Compare under the writer's lock | Each of thousands of steps would delay a commit by a query. |

A page that the writer stores during the replay is skipped, because it was written from the memory with which it would be compared. The first version relied on the 1,200 spare batches to outlast the replay.
An existing test with three spare ones failed in two of four runs, so the writer now keeps the batches until the replay has ended.

## Rows that 0.6.0 has already lost

The comparison cannot show them. An upgrade restarts the service, and by then the wrong cache has been stored: its batches have a `first_sequence` after the omitted changes. Only a second record can show a loss.

| Lost change | Second record | The audit |
|---|---|---|
| A deposit, refund, reservation, settlement or payment | The tables `transfers` and `totals`, and the other pages of the same batch | Already reported the account |
| A revocation | The table `revocations` | Now reports it, and restores it. Revoking again could not, because the subject is a key of that table. |
| An empty wallet, a limit, a key's settings, an index entry | None | Cannot know. The manual says to compare the lists with the operator's records. |

Replaying the spare batches too would show a loss in a page that has not been stored since. They last a minute on a busy ledger, so that was not built.

## Cost

These are single runs on PostgreSQL without other requests, on four cores that other tests shared. The two times are from separate runs.

| Wallets | The replay alone | The whole audit, with its replay | Growth of the peak memory |
|---|---|---|---|
| 10,000 | 1.3 s | 2.2 s | 9 MB |
| 1 million | 10.1 s | 10.5 s | 309 MB |
| 10 million | 49.5 s | 64.5 s | 334 MB |

So the replay is most of the audit of a ledger that has only wallets.
