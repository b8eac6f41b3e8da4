# links-2: the backup command failed while the first node was silent

Status: fixed

**Found by** an independent tester of the ledger's nodes (a model). The fix of
[money-2](money-2-failed-backup-causes-no-switchover.md) caused it.

**How it showed.** The first name in `PGHOST` had two addresses, and its machine was silent. 3 of 3 backups exited with
`no primary responds`, while the ledger committed.

**Cause.** The backup used a clone's probe timeout of 6 s, which assumes a connection timeout of 2 s. With the manual's
`PGCONNECT_TIMEOUT=5`, libpq needed 10 s to skip the node.

**Fix.** `BackupSource` holds the timeout of all queries to the primary, and the backup command sets 120 s. Overriding
`PGCONNECT_TIMEOUT` was rejected, because a distant machine may need it.

**Test.** `tests/unit/ledger/test_backup_command.py`.

**Cost.** Without `PGCONNECT_TIMEOUT`, a backup gives up on a silent node after 120 s, or after three such probes if the
copy has begun.
