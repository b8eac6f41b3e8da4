# arbiters-4: the last of two voters exits without a seal

Status: open

**Found by** an independent test of the fixes of 0.7.0, on real processes (run by a model).

**How it shows.** C crashed, A and B got SIGTERM together and exited with 0. A and C started, and the stream got 503 until B returned.

**Cause.** Two drains remove the third member, and a generation with a vacancy is not sealed.

**Proposed fix, not tried.** Let the last voter request a sealed generation with the absent router as its third member.

**What was done.** The guarantees now state the limit.

**Test.** `test_arbiters_4_stream_continues_with_the_third_router_after_concurrent_exits_of_two`, expected to fail.
