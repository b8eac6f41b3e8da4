# links-3: a slow primary keeps etcd's leadership if the standbys' own link takes 150 to 300 ms

Status: fixed from cluster version 2 on, by [the election](../ledger-failover-election.md) that replaces Patroni and etcd. The test is
`test_primary_with_slow_links_hands_over_to_a_faster_link`, on real nodes, in `tests/integration/test_ledger_node_availability.py`.
The rest of this entry describes version 1.

**Found by** an independent test of the fixes to the ledger nodes (run by a model).

**How it showed.** The primary's links went to a round trip of 600 ms, and the third link to 180 ms. After 13 s both standbys
restarted for lack of a quorum. Nothing committed until the links recovered, in 2 of 2 runs, and nothing was lost. The code before
stalled too, after its failover.

**Cause.** The fix of [etcd-1](etcd-1-leadership-moves-between-slow-nodes.md) transfers the leadership only over a link under 0.15 s.

**Fix.** None was kept. A copy with 0.24 s passed once. That leaves a gap up to 0.3 s, and less margin against the
repeated transfers of etcd-1, which it was not tested for. A margin relative to the leader's latency was not built.

**Test.** `test_links_3_etcd_leadership_moves_to_a_link_that_is_three_times_faster`, expected to fail. The independent test also found
that etcd-1's test had a longer time limit than the one it replaced, and did not check the request's receiver. Both are restored.

**Cost.** None.
