# storage-2: after a VACUUM's truncation, an intact ledger refuses to start

Status: fixed

**Found by** the second run of [the timeline sweep](../timeline-switch.md), on PostgreSQL 15 and 18, after about 100 failovers each.

**How it showed.** Every promoted node logged `pg_xact has lost a commit between the transaction ids 16384 and 17869`, and the ledger stayed down. On all three disks, no transaction in that range was aborted.
The record of commits said that one was. The WAL had three truncations by autovacuum in that range.

**Cause.** `record_commits` took every transaction before its snapshot's xmin for finished, and counted one that was not committed as aborted. But a snapshot ignores a VACUUM (`GetSnapshotData`), which
gets an id when it truncates a table. The wrong count was replicated, and was verified only at the next connection. So any restart or failover could stop the ledger for good. Release 0.6.0 has this bug.

**Fix.** The record ends before a transaction that is not committed and still holds its lock in `pg_locks`. A service that finds the earlier function replaces it, and lowers each count to the actual one, so a ledger that is down for this reason starts again.

**Failed attempts.** The first guesses were the timeline switch and the subtransactions of the audit's scans. Reading `pg_xact` on the three disks showed that the record was wrong, not the disks.
The first fix stopped at the status `in progress`, and the next sweep on PostgreSQL 15 failed in the same way after 128 trials: `pg_xact_status` reports such a VACUUM as `aborted`.
Creating a new record at the upgrade was rejected, because it would hide real damage at that moment.

**Test.** `tests/integration/ledger/test_commit_log.py`.

**Cost.** One read of `pg_locks` for each aborted transaction, one catalog query at each connection, and one more count of the blocks at the upgrade.
