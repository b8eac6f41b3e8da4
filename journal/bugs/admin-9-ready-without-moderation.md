# admin-9: a router that alone had lost its moderation service stayed ready

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** For 20 s all its requests got 503, while `/readyz` got 200 and `nobleflow status` exited with 0.

**Cause.** No check asked the moderation client.

**Fix.** After a failure, a process probes its service every second. The check `moderation` fails while the probe does, and all processes of
another router are ready and have seen no failure. Two simpler rules were rejected. Failing without a probe would let one prompt take a
router out, with no traffic left to bring it back. Failing whatever the others see would make a load balancer refuse resumes whenever a
shared service is down. A router that has had no prompt counts as working, so in a shared outage some routers are unready until it gets one.

**Test.** `test_router_is_unready_only_while_its_service_fails_and_another_routers_may_work`.

**Cost.** During a failure, each affected process makes one call a second to the service, and asks one other router for its status.
