# links-4: with slow links between all nodes, a primary that commits nothing is not replaced

Status: fixed from cluster version 2 on, by [the election](../ledger-failover-election.md) that replaces Patroni and etcd. The test is
`test_primary_that_commits_nothing_is_replaced_although_all_links_are_slow`, on real nodes, in `tests/integration/test_ledger_node_availability.py`.
The rest of this entry describes version 1.

**Found by** an independent test of the fixes to the ledger nodes (run by a model).

**How it showed.** All links had a round trip of 340 ms, and the primary lost the routers. The ledger stopped, in one run. At 250 ms it
recovered in 19 s.

**Cause.** Since the fix of [standbys-1](standbys-1-slow-standby-replaces-primary.md), a standby with only slow links replaces no primary that responds.

**Fix.** None was tried. The code before did fail over, and stopped too, because of [latency-1](latency-1-slow-primary-without-standby.md).

**Test.** `test_links_4_stalled_primary_is_replaced_although_all_links_are_slow`, expected to fail.

**Cost.** None.
