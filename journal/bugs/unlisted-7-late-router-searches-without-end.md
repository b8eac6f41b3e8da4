# unlisted-7: a router that was always late searched without end

Status: fixed

**Found by** reading the cost of [an earlier fix](slow-routers-interrupt-streams.md).

**How it showed.** In the simulator, a leader whose every iteration took 0.2 s kept offering a stream to four workers that never answered.

**Cause.** A search ends only 3 s after its last candidate that a router may have delayed, so each such candidate restarted that time.

**Fix.** That extension ends when the search has counted 30 s. Stalls and late peers already slow the count, so by then each worker had several whole timeouts.

**Test.** `test_search_of_a_router_that_is_always_late_ends`, in `tests/simulation/scheduling/test_slow_routers.py`.

**What remains.** Such a router still quarantines nobody for a timeout. It cannot tell its own share of a round trip over several hops, and false quarantines
took capacity from starved routers when they needed it most.
