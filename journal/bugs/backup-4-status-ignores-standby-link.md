# backup-4: `ledger status` exited with 0 while the standbys could not reach each other

## Found by

backup-4, independent tester of the ledger (a model).

## How it showed

Stopping the primary, which exit code 0 allows, then stopped the ledger.

## Cause

The status read only roles.

## Fix

Each node reports whether both peers respond, and the status exits with 4 otherwise.

## Test

`tests/unit/ledger/test_ledger_node_rules.py`: `test_ledger_is_degraded_while_the_standbys_cannot_reach_each_other`.

## Cost

None.
