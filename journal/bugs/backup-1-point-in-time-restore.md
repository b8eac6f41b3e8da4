# backup-1: After a point-in-time restore, commits were acknowledged on one disk

## Found by

backup-1, independent tester of the ledger (a model).

## How it showed

The ledger acknowledged deposits while all nodes were `waiting`. Replacing the restored node's disk then created an
empty ledger.

## Cause

The server that measures a database read the backup's recovery settings and promoted itself, without synchronous
standbys.

## Fix

A node refuses a directory with `recovery.signal`. The measuring server overrides all recovery settings, and its commits
wait. The manual replays an archive on a temporary server. No clone replaces a disk from before such a restore.

## Other attempts and options

Recovery on a node would need the operator's settings in a server that must never promote itself.

## Test

`tests/integration/test_ledger_node_procedures.py`: `test_wal_archive_is_replayed_up_to_the_target`.
`tests/integration/test_ledger_node_durability.py` tests the refusal, and
`tests/unit/ledger/test_ledger_node_history.py` the old disk.

## Cost

Disk space and time for one more copy. Not measured.
