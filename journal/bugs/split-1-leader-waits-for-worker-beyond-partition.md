# split-1: a stream waits 3 s for a worker that stays on the other side of a partition

Status: fixed from cluster version 3 on, for workers of 0.7.0

**Found by** the benchmark `router-stalls`, whose split had a p99 stall of over 3 s.

**How it showed.** In a run on five routers, 81 streams stalled for over 2.8 s, and each of those stalls ended with a handoff.

**Cause.** Since the fix of [unread-7](unread-7-worker-moves-between-sides.md), a worker with streams on both sides stays on
one. The leaders on the other side cannot learn that, and wait for `REATTACHMENT_TIMEOUT_SECONDS` after its last visit.

**Fix.** The worker tells the other side that it stays away, and the leaders there stop waiting. On real processes the stall fell from 3.0 s to 0.7 s. [Design and measurements](../workers-across-partitions.md).

**Failed attempts and rejected options.** See [the measurements](../split-stalls.md#options).

**Test.** `test_stream_whose_worker_stays_beyond_a_partition_resumes_before_the_reattachment_timeout`.

**Cost.** The worker loses those streams even if the partition heals within 3 s. That it loses them at all is [split-2](split-2-worker-serves-one-side.md).
