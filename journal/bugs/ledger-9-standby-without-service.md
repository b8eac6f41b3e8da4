# ledger-9: A standby whose service could not start counted as healthy

## Found by

ledger-9, independent tester of the ledger (a model).

## How it showed

`ledger status` exited with 0. The standby was then promoted, and the ledger did not answer.

## Cause

The supervisor restarted the service without end, and told neither the status nor Patroni.

## Fix

A node whose service does not listen stays out of the cluster, so it cannot be promoted, and names the reason.

## Other attempts and options

A connection attempt is no test of the service, because another program may hold its port. The service reports through a
pipe.

## Test

`tests/integration/test_ledger_node_durability.py`:
`test_primary_rejoins_after_its_wal_is_recycled_but_not_without_its_service`.

## Cost

The servers start after the service instead of beside it. Not measured.
