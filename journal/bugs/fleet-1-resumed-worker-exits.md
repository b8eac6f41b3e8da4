# fleet-1: a worker exited if it resumed while its model's router was down

**Found by** an independent tester of the fixes to handoffs and workers (a model).

**How it showed.** Only one router served the model. `resume` during its restart ended the worker with exit code 1.

**Cause.** Since the fix of handoffs-4, a new agent inherits the discovered routers, but not that it had been welcomed.
So it did not wait for the unreachable router while the others refused it.

**Fix.** The directory keeps that fact too.

**Test.** `test_agent_after_a_pause_waits_for_an_unreachable_router`.

**Cost.** None.
