# arbiters-1: concurrent drains left no copy if the remaining router had just restarted

Status: fixed

**Found by** an independent test of the fix of exits-2 (run by a model).

**How it showed.** One of four routers restarted. As soon as it was ready, the other three got SIGTERM. They exited with 0 after 1.8 s, and a charged answer got 503.

**Cause.** A drain waited only if it could select a holder, and a router becomes a candidate after 2 s.

**Fix.** It waits while any other router stays and accepts segments.

**Test.** `test_concurrent_exits_wait_for_a_remaining_router_that_has_just_restarted`. The first case passes on real processes.

**Cost.** Such a drain takes a few seconds longer. If the remaining router is unreachable for the journal, it exits with 1 after its timeout.

**What remains.** This covers closed segments. A segment that is still open when all its members exit beside one router waits for two of them, as the manual says.
