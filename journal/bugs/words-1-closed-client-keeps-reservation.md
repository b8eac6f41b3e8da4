# words-1: closing the Python client during a prefill left its credits reserved

**Found by** an independent tester of the fixes to permits and closes (a model).

**How it showed.** 1,000 credits were still reserved 14 s after `client.close()`.

**Cause.** Since the fix of [unread-6](unread-6-failover-cancels-prefill.md), the router waits for the transport's
report, which only a stream's own close sent.

**Fix.** Closing the client closes its streams, and waits for their reports. Nothing else was tried.

**Test.** `test_closing_the_sdk_reports_its_open_streams`.

**Cost.** That close can take 1 s longer.
