# limit-10: a deleted conversation could stay on a worker for 30 minutes

Status: fixed

**Found by** a review of the documented limits (a model).

**How it showed.** In the simulator, the worker's router is cut off for 2.5 s during the deletion, or the routers that store the response crash just afterwards. The worker keeps the context. So did a worker that reached no router.

**Cause.** A deletion was announced once, up to 0.25 s after its success.

**Fix.** From cluster version 3 on, deleted receipts are a [shared table](../shared-limits.md), which the neighbors get before the client's response. A worker without a connection erases its cache within 10 s.
It lost those entries at its next connection anyway.

**Not changed.** A standby's worker sees the prompt, as the manual says. Without it, a long stream's handoff takes a whole prefill. A suspended machine erases nothing until it wakes.

**Test.** `test_response_that_is_deleted_while_routers_fail_leaves_the_cache` and `test_worker_that_reaches_no_router_erases_its_cache` in `tests/simulation/scheduling/test_prompt_caches.py`.

**Cost.** That of the table.
