# limits-2: behind a proxy, a transport's call that is aborted before its response is not cancelled

Status: open

**Found by** an independent tester of the fixes to admission and closes (a model).

**How it showed.** With 40 ms in each direction and aborts after 10 to 250 ms, 46 of 120 calls kept their reservation,
and paid for a few tokens. Before the fix of [trace-3](trace-3-transport-call-pays-twice.md), 47 did.

**Cause.** After the first token, a router takes a transport's close for a failure and waits for its report. The report
needs the receipt, which was still in the proxy.

**Fix.** None yet. The transports could report a close by its key, which needs a new route and a change to both. That
was not attempted.

**Test.** `test_limits_2_transport_call_that_is_aborted_before_its_response_releases_its_credits`, expected to fail.

**Cost.** None.

**What remains.** All of it.
