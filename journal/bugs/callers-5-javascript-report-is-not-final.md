# callers-5: the JavaScript transport's report refunded nothing after the SDK's retries

Status: fixed

**Found by** an independent test of the clients (run by a model).

**How it showed.** The caller's network failed for over 60 s behind HAProxy, and the answer ended meanwhile. The report got 204, but 304 credits stayed charged.

**Cause.** The SDK's retry takes over the failed call's report, and fails without an attempt. Only an attempt set `Nobleflow-Attempt`, without which a report is not final.

**Fix.** The report sets that header itself. The first case is now refunded in full.

**Test.** `test_stream_without_a_receipt_is_reported_after_the_retry_timeout` in `tests/unit/client/test_close_reports.py`.

**Cost.** None.
