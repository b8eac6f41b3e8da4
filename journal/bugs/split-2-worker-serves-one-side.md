# split-2: a worker serves only one side of a partition at a time

Status: open

**Found by** the work on [split-1](split-1-leader-waits-for-worker-beyond-partition.md), as its remainder.

**How it showed.** The fleet's only worker had streams with readers on both sides. Those of one side ended as `no_replacement`. With another worker there, they are handed off, and the first earns nothing for them.

**Cause.** A worker has one connection, and one registry grants its slots.

**Fix.** None. Visiting both sides in turn was the behaviour until [unread-7](unread-7-worker-moves-between-sides.md), where both sides replaced the worker.
[The design](../workers-across-partitions.md#options) has two further options, which were not built.

**Test.** `test_split_2_only_worker_serves_its_streams_on_both_sides_of_a_partition`, expected to fail.

**Cost.** None.
