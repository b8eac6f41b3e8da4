# pauses-5: a worker stayed on the side of a stream that nobody read

**Found by** an independent tester of the fixes to retries, pauses and workers (a model).

**How it showed.** In a partition, its other stream stalled for 10.6 s.

**Cause.** The fix of [unread-7](unread-7-worker-moves-between-sides.md) counted every job with a reachable leader.

**Fix.** A job without a reader keeps the worker only from another such job. Nothing else was tried.

**Test.** `test_worker_with_streams_on_both_sides_of_a_partition_stays_on_one`, with `unread_side`.

**Cost.** None.
