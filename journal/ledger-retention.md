# Receipts: partitions, idempotency keys and retention

## The problem
The peak stores 345 million receipts a day. Measured with 20 million rows, one takes 390 bytes with its two indexes,
so 135 GB a day. An earlier prototype measured 134 bytes, with 8-byte ids, integer wallets and no idempotency keys; sizing
from that figure would have been wrong by a factor of three. Old receipts must go, and three things must survive: the
audit, the rule that a receipt is charged once, and any reservation that is still open.

## Partitions
A receipt begins with its segment's Unix time, so an hour is a range of the primary key and needs no extra column.

| Option | Verdict |
|---|---|
| Delete old rows from one table | 4,000 deletes/s plus vacuum, for ever. Used only for SQLite, which has no partitions: 500 rows per transaction, between the writer's. |
| Daily partitions | The index by wallet is written at random. A day of it is about 30 GB, an hour about 1 GB. Not built. |
| Separate tables with no parent | No lock conflicts, but every migration and audit must loop over tables. Not built. |
| **Hourly partitions of one table** | Chosen. A week is 168 of them, and the benchmark runs with that many. |

Three details keep the writer running. A new partition is created and then attached, because `CREATE TABLE ... PARTITION
OF` would queue behind an audit or a backup. `DROP TABLE` gives up after 100 ms, because the writer queues behind it. An
audit locks the parent before it takes its snapshot, because a dropped table is gone from older snapshots too.

Measured beside about 7,000 operations/s: the export runs at 24,000 receipts/s, six times the peak. Summing and dropping
an hour of 12 million receipts took 34 s; the median batch stayed at about 21 ms and the slowest took 150 ms.

## "Too old" is a stored horizon, not a clock comparison
The obvious rule refuses a reservation older than the retention period. It has two faults: the answer changes when the
clock steps back, and it can refuse the repeat of a reservation that exists, whose credits then stay held for ever. So:
1. The stored receipt is looked up first, and its answer wins.
2. Otherwise the receipt is compared with `expired_before`, which is stored and only grows. That refusal is permanent
   without a row of its own.
3. An hour before the horizon with no open reservation cannot change any more. It is exported without any lock, and its
   sums per wallet and worker are stored in the transaction that deletes it.

A horizon that only grows is dangerous: one clock a year ahead would refuse all requests for a year. It therefore follows
the earlier of the service's clock and the newest partition, so that two machines have to be wrong.

## Idempotency keys live in the receipts
A table of keys would need a third random index, and its own expiry at 4,000 rows/s. Instead, a receipt stores its key's
digest and its position among the wallet's reservations, and a key is bound to the last receipt that has it. Rebinding is
an ordinary insert, a repeated reservation cannot undo it, and the same index lists a wallet's receipts (21 to 67 ms
with 20 million rows, under load).

The price is one index probe per hour of lifetime. With two partitions it was the most expensive lookup of a reservation,
about 40 µs on a busy machine. That is why keys live for one hour and not for a day; a finished answer is readable for only 10 minutes.

**What failed.** The first version also checked the key's age in the rules, to make the lifetime exact. The test that
compares random batchings with a complete in-memory ledger failed on all six runs: a delayed reservation from an old
segment could be the last binding and expired at once, so it hid a live binding, depending on what else was in the batch.
That could have charged a retry twice. Now a key expires only by no longer being loaded, and the lifetime is "at least".

## No deletion without a destination
With replicated PostgreSQL, a default export directory would be one node's disk, and the only copy of confirmed data.
So nothing is deleted there until the operator names a directory. SQLite has only one disk anyway, and has a default.
