# handoffs-2: a busy worker stayed on a router without its model

**Found by** the independent tester of the fixes to handoffs (a model).

**How it showed.** 10 s after the only router of a model had restarted, a request got 429 beside six free slots, and a
handoff ended as `no_replacement`.

**Cause.** Since the fix of known-17, any router lets a worker finish its jobs, but offers none of its slots. Nothing
moved that worker back before its last job ended.

**Fix.** From 3 s after such a worker connects, and while all its jobs have a leader, the router moves it to any router
that serves its model and fingerprint. Repeated moves back off from 2 to 32 s, because the worker may not reach the
target, or the target its leaders.

**Test.** `test_busy_worker_offers_its_slots_again_when_a_router_with_its_model_returns` in
`tests/simulation/scheduling/test_correct_workers.py`.

**Cost.** One more reconnection for each such worker.
