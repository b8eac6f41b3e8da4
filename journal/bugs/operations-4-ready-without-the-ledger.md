# operations-4: a router that alone had lost the ledger passed `/readyz`

**Found by** an independent tester of operations (a model).

**How it showed.** It answered every new request with 503. The load balancer preferred that idle router, and 141 of 149
requests to the cluster failed.

**Cause.** Readiness had no check of the ledger.

**Fix.** The check `ledger` fails after 4 s without the ledger, if another router has it. The routers say so in their
pages of revocations.

**Rejected options.** Failing in every outage would remove all routers from the load balancer, so that no reader could
resume.

**Test.** `test_router_without_the_ledger_is_unready_only_while_another_has_it`.

**Cost.** None beyond the calls of streams-13.
