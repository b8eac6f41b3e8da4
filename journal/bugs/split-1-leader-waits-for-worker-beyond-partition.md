# split-1: a stream waits 3 s for a worker that stays on the other side of a partition

Status: open

**Found by** the benchmark `router-stalls`, whose split had a p99 stall of over 3 s.

**How it showed.** In a run on five routers, 81 streams stalled for over 2.8 s, and each of those stalls ended with a handoff.

**Cause.** Since the fix of [unread-7](unread-7-worker-moves-between-sides.md), a worker with streams on both sides stays on
one. The leaders on the other side cannot learn that, and wait for `REATTACHMENT_TIMEOUT_SECONDS` after its last visit.

**Fix.** None.

**Failed attempts and rejected options.** See [the measurements](../split-stalls.md#options).

**Test.** `test_split_1_stream_whose_worker_stays_beyond_a_partition_resumes_before_the_reattachment_timeout`, expected to fail.

**Cost.** None.

**What remains.** Such a stream stalls for 3 s, and its first worker earns nothing for it.
