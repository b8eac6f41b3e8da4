# regressions-5: a stream that is resumed during a partition is interrupted if its only worker stays on the other side

Status: open

**Found by** an independent tester of the fixes to drains, permits and retries (a model).

**How it showed.** The fleet's only worker had an unread stream on each side. The one on the majority's side was resumed
after 2 s, and ended as `no_replacement`.

**Cause.** Since the fix of routes-1, such a worker stays where it is.

**Fix.** None. The worker's side cannot learn of the resume, and moving the worker once only swaps the sides.

**Failed attempts and rejected options.** Visiting both sides in turn continues the stream. That is routes-1: 23
reconnections in 20 s, and 429 for 14 of 18 requests. A tester (a model) proposed to move such a worker toward the
ledger. That is done once it is idle (pools-4), and was not tried while it has unread jobs.

**Test.** `test_regressions_5_stream_that_is_resumed_in_a_partition_keeps_its_worker`, expected to fail.

**Cost.** None.

**What remains.** Such a stream needs another worker on its own side. Its first worker then earns nothing, and without
another it is interrupted.
