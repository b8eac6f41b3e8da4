# ledger-11: Ignored PostgreSQL parameters blocked the next restart

## Found by

ledger-11, independent tester of the ledger (a model).

## How it showed

With `max_connections=50` the server ran with 100. After a restart of all nodes, three intact databases were unreadable.

## Cause

Patroni takes some parameters only from etcd, while the replay before a start used the local values, which were too low
for the WAL.

## Fix

Patroni applies the local values. A replay uses at least the limits in `pg_control`. Limits below the defaults, and
parameters that decide durability or recovery, are refused at the start.

## Test

`tests/unit/ledger/test_ledger_node_rules.py`, and `tests/integration/test_ledger_node_durability.py`:
`test_single_copy_starts_only_after_the_operator_accepts_it`.

## Cost

A node with such a parameter no longer starts. One more internal of Patroni is overridden.
