# partitions-5: handoffs found no idle worker while no peer took new segments

**Found by** an independent tester of the router's core (a model).

**How it showed.** All three disks fell below `journal_min_free_bytes`, or one router was dead and another drained. A stream
still advanced. When its worker was killed, it ended as `no_replacement` beside two idle workers, in 4 of 4 runs.

**Cause.** That of [partitions-3](partitions-3-leader-refuses-workers.md). Such a process also hid its pool, and sent its idle
workers to routers that refused them.

**Fix.** The same.

**Test.** `test_handoff_finds_an_idle_worker_although_no_segment_can_open`.

**Cost.** None beyond that fix's.
