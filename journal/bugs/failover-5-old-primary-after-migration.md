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

Once the schema is migrated, they report and replace it while clients keep asking them, like any primary that commits
nothing. That proved insufficient: in two runs with a real node of 0.3.0, it took the leader lock back each time, and nothing
was committed for 40 s.

So an upgraded primary makes an old node synchronous only while no upgraded standby is connected. Five crashes of the primary
in a row then cost 1.4 to 2.1 s each.

## Other attempts and options

What remains: an old node is still promoted if it is the only standby, or after a restart of all three, whose choice must
match that of the old code. The ledger may then stop until that node is stopped or upgraded.
Delaying the migration would need a service that runs on both schemas. From 0.5.0 on, [services do](../cluster-versions.md), and a node
that is too old refuses to start. So this remains only for a node of 0.3.0 that is left running against the upgrade's checklist.

## Test

`tests/unit/ledger/test_stall_detector.py` and `test_standby_selection.py`.

## Cost

Beside two upgraded nodes, an old standby is `catching_up`, and `ledger status` exits with 4 until it is upgraded.

The expected failure in `tests/known_issues/test_ledger_issues.py` shows what remains:
`test_failover_5_migrated_ledger_restarts_with_an_upgraded_primary`.
