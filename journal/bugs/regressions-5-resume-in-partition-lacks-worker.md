# regressions-5: a stream that is resumed during a partition is interrupted if its only worker stays on the other side

Status: fixed from cluster version 3 on, for workers of 0.7.0

**Found by** an independent tester of the fixes to drains, permits and retries (a model).

**How it showed.** The fleet's only worker had an unread stream on each side. The one on the majority's side was resumed
after 2 s, and ended as `no_replacement`.

**Cause.** Since the fix of routes-1, such a worker stays where it is.

**Fix.** The worker asks the other side whether one of its streams has a reader, and moves if so. [Design and measurements](../workers-across-partitions.md).

**Failed attempts and rejected options.** Visiting both sides in turn continues the stream. That is routes-1: 23 reconnections in 20 s, and 429 for 14 of 18 requests.

**Test.** `test_stream_that_is_resumed_in_a_partition_keeps_its_worker` and `test_stream_that_is_resumed_late_in_a_partition_recalls_the_only_worker`.

**Cost.** Up to six handshakes for each such worker. A stream that is resumed over 3 s into the partition takes a free worker of its own side, if there is one.
