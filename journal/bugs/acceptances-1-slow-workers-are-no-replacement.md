# acceptances-1: workers that need over 3 s to accept are never a replacement

Status: fixed

**Found** while fixing [interruptions by slow routers](slow-routers-interrupt-streams.md). With only the workers' process stopped in cycles, one run
interrupted 42 streams, and the benchmark's checker reported them as violations.

**Cause.** A candidate that has not accepted within 3 s is stopped, although the stream has 10 s. If all free workers are that slow, each is stopped just before its acceptance arrives.

**Fix.** The first candidate still has 3 s. Once a worker has failed the stream, or has not answered within 0.5 s, each later one has 6 s, so that one more attempt fits into the search.
A worker that needs over 6 s is still no replacement, as the guarantees say.

**Rejected.** Keeping every unanswered candidate until the search ends would exclude the only worker for good after one lost `Prepare`.

**A first attempt failed a test.** With only the longer deadline, workers that ignore `Prepare` had one timeout in a search instead of two, and escaped their quarantine.
The timeout is now reported after 3 s, although the job is kept. So one job that stays unanswered for 6 s counts as two timeouts.

**Tests.** `tests/simulation/scheduling/test_slow_acceptances.py`.
