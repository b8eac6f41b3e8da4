# detached-1: a connection that a close report detached never ended

Status: fixed

**Found by** an independent tester of the refunds for callers without a receipt (a model).

**How it showed.** After a final close report, a connection of that request that was still open on the leader's process got neither an end nor a close.
It also kept that router from exiting on SIGTERM. The stream itself was cancelled and settled correctly.

**Cause.** The leader removed the subscription silently. A remote reader notices that at its next renewal, but a local one renews nothing.

**Fix.** Every removal that the leader decides sends a refusal, through one method.

**Test.** `test_connection_that_a_close_report_detaches_gets_an_error`, on real processes. Without the fix, both cases time out.
