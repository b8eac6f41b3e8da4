# primaries-1: a damaged page on the primary keeps a replaced node from rejoining

**Found by** an independent tester of the fixes to the ledger nodes (a model).

**How it showed.** A page that no request reads was damaged on the primary, and a standby restarted with an empty disk.
Every clone failed for 60 s, in 2 of 2 runs. `ledger status` exited with 4, without a `waiting_reason`.

**Cause.** `_run_base_backup` in `ledger/node/clone.py` clones only the primary, and nothing handles pg_basebackup's
checksum failure.

**Fix.** The primary's node polls `checksum_failures` in `pg_stat_database`, and a clone with a checksum error sends
it a `NOTIFY`. After either it asks Patroni for a switchover (`ledger/node/damaged_pages.py`). This also covers a page that
only scans read, such as an audit, which was repeated until its timeout. No switchover starts while a synchronous standby
has reported damage itself, so two damaged nodes do not alternate.

**Failed attempt.** The statistics alone missed the clone's error, because `basebackup.c` counts only files with several.

**Rejected options.** A standby's clone may lack commits of the copy that it replaces. Revoking the lock stops the primary
uncleanly, so it often needs a clone too, and with an empty third node commits would wait for that.

**Test.** `test_primary_with_a_damaged_page_switches_over`, on real nodes. It replaces an expected failure whose stub of
pg_basebackup accepted only a clone of a standby.

**Cost.** Two queries per second on the primary. Commits wait during the switchover; with two nodes, until the old primary
is a synchronous standby. The damaged node logs an error, but is not repaired; [`ledger status` shows it](etcd-2-status-omits-damaged-page.md). A read
error other than a checksum failure causes a failover only if it fails batches.
