# node-2: A standby that had lost its WAL was not cloned

## Found by

node-2, independent tester of the fixes to the replicated ledger (a model).

## How it showed

It stayed `catching_up`, without a reason. This was a regression of the fix for
[ledger-6](ledger-6-primary-never-rejoins.md).

## Cause

The node started Patroni on a database that it had found unreadable. The server waited for WAL without end, and the
repair, which polls Patroni, never requested a clone. Without its history files, the copy would not have been replaced
either.

## Fix

A joining node clones an unreadable database before it starts Patroni, and names that as its reason. If the clone is not
known to supersede the old copy, that is renamed and kept. A clone is now also cancelled when its source stops answering
a second connection.

## Other attempts and options

A timeout on the clone's progress would cancel every attempt on a primary whose checkpoint is slow.

## Test

`tests/integration/test_ledger_node_durability.py`: `test_standby_that_lost_its_wal_is_cloned_and_its_copy_is_kept`, and
`tests/unit/ledger/test_ledger_node_history.py`.

## Cost

The node is no member of etcd during that clone. A kept copy takes space until an operator deletes it.
