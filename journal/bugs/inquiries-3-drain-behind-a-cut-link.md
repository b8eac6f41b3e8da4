# inquiries-3: `drain` behind one cut link exited with 0 while its target served

Status: fixed

**Found by** an independent test of the fix of [restores-6](restores-6-drain-trusts-a-router-that-is-cut-off.md) (run by a model).

**How it showed.** The command ran on a router whose link to the target was cut. It printed `down`, and the target was never asked to drain.

**Cause.** The router retired any peer that did not answer its own call.

**Fix.** It refuses while the target's heartbeats arrive, which other routers relay. The command then fails.
A first attempt tested `is_alive`, and failed on real processes, because each reset of the cut link clears that.

**Test.** `test_silent_router_is_retired_only_without_heartbeats`. The first case passes on real processes.

**Cost.** The retirement of a router that has just stopped can wait up to 2 s for the failure detector.
