# failover-5: A node of the previous release that was promoted after the migration stopped the ledger

Status: fixed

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

An old node was still promoted as the only standby, or after a restart of all three. So a node now refuses to form or join a cluster beside one of 0.3.0 or earlier,
which it recognizes by a status without the field `service`. It waits, names that node, and never migrates the schema. That replaces the choice of standbys.

## Other attempts and options

Choosing another primary at a restart cannot work, because the choice must match that of the old code. Delaying the migration would need a service that runs on both schemas.
From 0.5.0 on, [services do](../cluster-versions.md), and a node that is too old refuses to start.

## Test

`test_node_does_not_start_beside_a_node_of_release_0_3_0` failed before the last fix. On real nodes, a migrated ledger was restarted with one node of 0.3.0. The other two waited and named it,
and after its upgrade the ledger had its balance. `tests/unit/ledger/test_stall_detector.py` covers the first fix.

## Cost

None for the documented upgrade from 0.3.0, which stops all nodes. A node that is deliberately downgraded to 0.3.0 while the other two keep running does not pass through this check.
