# Wrong clocks and the ledger

## The problem
A receipt begins with a Unix time, which selects its partition. Two rules also compared that time with a clock.

| Wrong clock | Rule | Result |
|---|---|---|
| A router is 2 h slow | A key was sought only in receipts of the last hour | The same key on another router started a second stream: 200 credits for 100 tokens |
| The ledger is 2 h fast | The same, for the lookup that precedes a 429 or 402 | A repeat was refused although its stream was being charged |
| A router is slower than the retention period | A receipt before `expired_before` is refused | Every request to that router got 503 |
| The ledger and any router have been ahead | `expired_before` followed the earlier of the two, and never decreases | Live receipts were deleted, and after the correction all requests got 503 |

[The first design](ledger-retention.md) took two wrong machines for unlikely. One bad time server is enough, and the two
need not even be wrong together, because a router's future partition stays.

## Options
| Option | Verdict |
|---|---|
| Refuse a router whose clock differs from the ledger's | Protects money and blocks service. With a wrong ledger, it blocks all of it. |
| Receipts take the ledger's time, and nothing else changes | Fixes the routers. A step of the ledger's clock still forgets keys. |
| A stored time that never steps, in receipts too | After a week of downtime, `receipt list --hours` and the exports' names are a week off for ever. A restart cannot tell downtime from a step. |
| Keys in a table of their own | A third random index, and 4,000 deletions a second |
| **The time is a label, and a partition ages by running time** | Chosen |

## The design
- `totals.running_seconds` counts the time for which a service was active. A service reads it, sleeps 60 s on its
  monotonic clock, and raises it to at least the sum. Adding 60 would count twice with two services.
- Each partition stores the running time of its last new receipt. That is one more commit a minute.
- A key is sought between the first and the last partition that were written within an hour of running time. Those are one
  or two, as before. PostgreSQL prunes partitions early only for parameters, so the writer passes the range of its previous
  load, and loads again in the rare case that it has changed.
- A partition expires when it is old by the running time and by the Unix clock, and all earlier ones have expired.
- Each answer carries the ledger's time, raised to `expired_before`. Routers date their segments with it, so no clock can
  put a receipt into an expired partition, and a slow router cannot keep an old partition alive.

## Costs
A key now lives for one to two hours, until its partition is an hour idle. A ledger that runs an hour a day keeps
receipts 24 times as long. While the ledger's own clock is behind by more than the retention period, it deletes nothing.
All three err toward keeping data. The dates in reports are still only as good as the ledger's clock.
