# ledger-2: a PostgreSQL ledger stopped for good after about seven months

**Found by** an independent tester of the ledger (a model).

**How it showed.** With 220 days of hours and no export directory, every transaction that named a receipt failed with
"out of shared memory". Concurrent lists caused the same error after 148 days.

**Cause.** Each hour added a partition, and planning the writer's query locks every partition and its two indexes.

**Fix.** Only the newest 192 hours have their own tables. The service moves older receipts into `merged_receipts`, 1,000
in each transaction, and then drops the empty tables. `totals.merged_before` says which table holds a receipt, and a
writer whose receipt has moved since its load starts again. Scans read the view `all_receipts`. Migration 4 locks no
partition, so it also runs on a ledger that has stopped. While more than 240 tables are left, the writer uses custom
plans, which lock only the hours that they need. The table `partitions`, which every transaction reads, got an index.

**Rejected options.** A larger `max_locks_per_transaction` or daily tables only move the date. Detached tables would
still stop `pg_dump`, which locks each one. A default partition is locked exclusively by every new hour, which would
then wait for a backup. One table for all would lose the cheap deletion of an hour at the peak.

**Test.** `tests/integration/ledger/test_merged_receipts.py`.

**Cost.** Schema 4; the migration makes running services of an earlier release exit. A receipt that is kept for over
eight days is written twice, and the writer waits during each move, at most half of the time. Merging at the peak was
not measured.
