# ledger-20: The documented `pg_restore` failed on replicated nodes

## Found by

ledger-20, independent tester of the ledger (a model).

## How it showed

It reported `relation already exists`, and the nodes served an empty ledger.

## Cause

Each node starts its service, which creates the schema at once.

## Fix

The manual restores the dump on a temporary server, and gives the nodes a base backup of that.

## Other attempts and options

`pg_restore --clean` on running nodes works, but they would serve an empty ledger until then.

## Test

`tests/integration/test_ledger_node_procedures.py`: `test_dump_is_restored_on_empty_nodes` runs the manual's commands.

## Cost

Disk space and time for one more copy. Not measured.
