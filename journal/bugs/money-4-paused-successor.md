# money-4: two running ledger nodes stay stopped if the successor pauses at its promotion

Status: fixed from cluster version 2 on, by [the election](../ledger-failover-election.md) that replaces Patroni and etcd. The test is
`test_two_nodes_continue_while_the_successor_is_paused_at_its_promotion`, on real nodes, in `tests/integration/test_ledger_node_availability.py`.
The rest of this entry describes version 1.

**Found by** an independent test of the ledger (run by a model).

**How it showed.** The primary was paused, then its successor within 0.5 s of its promotion, and the first was resumed. Nothing
committed until the successor returned, in 2 of 2 runs and in 1 of 16 random double faults. Nothing was lost.

**Cause.** A promotion writes a sync key that names only the successor, and only a node in that key may take the lock. It is
the window of [latency-1](latency-1-slow-primary-without-standby.md).

**Fix.** None was built. Keeping the other standby in the key is safe only if it has every acknowledged commit and has not
diverged, which changes the rule that the model checker has verified. The bug costs only availability, and needs two faults.

**Test.** `test_money_4_another_node_can_take_over_from_a_successor_that_pauses_at_its_promotion`, expected to fail. It checks
the written key, with a mock etcd.

**Cost.** None.
