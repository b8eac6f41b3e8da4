# resignations-1: routers that waited for a long answer timed out together, and stranded streams

**Found by** an independent tester of the fixes to graceful exits (a model).

**How it showed.** Three of five routers got SIGTERM, and one relayed an OpenAI answer for over 30 s. Streams got 503
until a stopped router returned.

**Cause.** The fix of [exits-1](exits-1-concurrent-resignations.md) made the others wait for that router's resignation.
At `drain_timeout_seconds`, both resigned at once.

**Fix.** A process waits at most 4 s for each draining router that precedes it. Nothing else was tried.

**Test.** `test_members_do_not_wait_for_a_draining_follower_that_finishes_a_long_answer`.

**Cost.** If the long answer ends within one heartbeat of that limit, two followers can again resign at once.
[regressions-1](regressions-1-staggered-exits-strand-streams.md) therefore replaced this fix.
