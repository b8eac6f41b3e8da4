# handoffs-4: after a pause, a worker had forgotten the routers that it discovered

**Found by** the independent tester of the fixes to handoffs (a model).

**How it showed.** A worker's only configured router was down or had dropped its model. After `pause` and `resume`, the
worker did not reconnect, or exited with 1, although two routers accepted it.

**Cause.** Each agent had its own `RouterDirectory`, and a pause, a restart of llama-server or a rejection creates a new
agent.

**Fix.** All agents of a process share one directory.

**Test.** `test_worker_remembers_discovered_routers_across_a_pause` in `tests/integration/test_worker_command.py`.

**Cost.** After a long pause, a worker may first dial routers that no longer exist.
