# money-2: a checksum failure in the manual's backup caused no switchover

Status: fixed

**Found by** an independent tester of the ledger (a model).

**How it showed.** With three damaged bytes in a cold page of the primary, every backup failed, although both standbys
were intact. `ledger status` exited with 0.

**Cause.** PostgreSQL's statistics omit a base backup's single failure, and only a clone notified the primary.

**Fix.** The manual runs `pg_basebackup` through `python -m nobleflow.ledger.node.backup`, which has a clone's checks and
notification. The backup after the switchover succeeds. The tester's script passes with that command in place of the old one.

**Rejected options.** `pg_basebackup || psql -c NOTIFY` would demote a healthy primary when the backup's disk is full.
The node does not read PostgreSQL's log, whose destination an operator can change.

**Test.** `test_backup_of_a_damaged_page_fails_and_succeeds_after_the_switchover` runs the manual's commands on real nodes.

**Cost.** Backup scripts need the new command. A plain `pg_basebackup` works as before, with both faults.

**What remains.** A query that reads a zeroed header, as in `pg_dump` or an audit, fails without a checksum failure
(`bufpage.c`). Unless it fails batches, only the next clone or base backup causes the switchover.
