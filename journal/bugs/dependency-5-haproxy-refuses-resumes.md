# dependency-5: HAProxy refused resumes and workers while no router was ready

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With under 256 MiB free on all routers, or on one of the two that were left, HAProxy answered resumes, cancellations and
workers with 503. Each router served them directly. It was found twice, the second time as callers-3.

**Cause.** HAProxy checked only `/readyz`, which tells whether a router can start streams.

**Fix.** While a backend has no ready router, requests go to a second backend that checks `/healthz`. That covers every readiness check.
`backup` servers would have needed such backends anyway, to track them, because a backend has only one check. Letting `/readyz` pass when no
router is readier would have hidden the fault from `nobleflow status`.

**Test.** `test_haproxy_uses_live_routers_while_none_is_ready_and_hides_private_routes`.

**Cost.** Two more checks a second for each router. Operators must install the new `haproxy.cfg`.
