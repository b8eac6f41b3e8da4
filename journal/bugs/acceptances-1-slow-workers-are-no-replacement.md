# acceptances-1: workers that need over 3 s to accept are never a replacement

Status: open

**Found** while fixing [interruptions by slow routers](slow-routers-interrupt-streams.md). With only the workers' process stopped in cycles, one run
interrupted 42 streams, and the benchmark's checker reported them as violations.

**Cause.** A candidate that has not accepted within 3 s is stopped, although the stream has 10 s. If all free workers are that slow, each is stopped just before its acceptance arrives.

**Not tried.** Keep an unanswered candidate until the search ends, while no other has accepted. That holds its slot for longer, so it needs a run with many workers that never answer.

**Test.** Expected to fail: `test_acceptances_1_worker_that_accepts_within_10_seconds_gets_the_stream`.
