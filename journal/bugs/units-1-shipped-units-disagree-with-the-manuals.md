# units-1: the shipped units and `haproxy.cfg` disagreed with systemd's and HAProxy's manuals

Status: fixed

**Found by** an independent tester of dependencies (a model), by reading. No unit was run under systemd.

**Cause and fix.**

| Mismatch | Fix |
|---|---|
| Five failed starts in 10 s left a unit failed for good. | `StartLimitIntervalSec=0` |
| A router or ledger node could start before its disk was mounted. | `RequiresMountsFor` |
| `timeout server 30m` was shorter than the hour that a drain allows a non-streaming answer. | 61 minutes |
| HAProxy refused to start if one router's name did not resolve. | `init-addr last,libc,none` |

**Not changed.** A router that cannot bind its address exits with 2 and is not restarted, because a mistyped address looks the same. HAProxy resolves names only at a start or reload.
Its check has 500 ms to connect, because a longer `inter` would keep a dead router in use for longer.

**Test.** `test_unit_that_keeps_failing_never_reaches_the_start_limit` in `tests/integration/test_deployment.py`. `systemd-analyze` and HAProxy accept the other lines in that file's tests.

**Cost.** A unit that can never start is retried every second.
