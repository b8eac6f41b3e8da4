# failover-5: A node of the previous release that was promoted after the migration stopped the ledger

Status: open

## Found by

failover-5, independent tester of the fixes to the ledger nodes and the router's runtime (a model).

## How it showed

After two crashes in a rolling upgrade, the old primary's service refused the newer schema, and `ledger status` exited
with 0.

## Cause

Such a node reports no activity, which its upgraded standbys took for progress.

## Fix

Once the schema is migrated, they report and replace it while clients keep asking them, like any primary that commits nothing.

## Other attempts and options

What remains: old nodes are still candidates after the migration, so it can take more than one failover to reach an
upgraded node. Delaying the migration would need a service that runs on both schemas.

## Test

`tests/unit/ledger/test_stall_detector.py`.

## Cost

Admission stops for at least 5 s each time an old node is promoted.

The expected failure in `tests/known_issues/test_ledger_issues.py` shows what remains:
`test_failover_5_migrated_ledger_fails_over_to_an_upgraded_node`.
