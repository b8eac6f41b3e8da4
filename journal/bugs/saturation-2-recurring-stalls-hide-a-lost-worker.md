# saturation-2: recurring stalls kept a lost worker's stream from any handoff or end

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** Three routers were stopped for 0.6 s every 3 s, and a stream's worker closed its connection. The stream got only keepalives for 60 s,
beside five idle workers. A worker that froze had the same effect with a period of 2 s.

**Cause.** For 1.5 s after a stall, a registry reports a lost or silent worker as `detached`, which takes 3 s to become a failure. Each stall of over 0.5 s
restarted those 3 s, the progress deadline, and the registry's deadline for the worker's next report.

**Fix.** The leader's deadlines are in [running time](../postponed-deadlines.md), so a stall postpones them by its length, and its handler is gone. The registry
allows its 3 s for a reconnection once for each silence, and postpones them in later stalls.

**A failed attempt.** That alone passed with stalls of all routers together, and still hung when they stalled in turn. The leader then changed about once a second,
and each new one began the 3 s again. A process now remembers the detached time of its earlier leadership for 10 s, unless the stream has had a token since. A journal
record would add up the time of all leaders, but cost a write for each stream of a takeover. The registry's knowledge ends when it closes the connection.

**Tests.** `test_recurring_stalls_hide_no_lost_worker_and_replace_no_healthy_one` and `test_leaders_that_take_turns_hide_no_lost_worker_and_replace_no_healthy_one`, in `tests/simulation/scheduling/test_postponed_deadlines.py`.

**Cost.** The first 0.25 s of each stall count against a worker, so that the deadlines of a router that only stalls still pass.
