# reports-7: the end of the main thread cancels a stream that it has handed to another thread

Status: open

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** The main thread's read failed before the receipt. It gave the stream to a thread that retried later, and returned. That thread got
`idempotency_conflict`, and the charge was refunded. Release 0.6.0 delivered the answer.

**Cause.** [The report at the exit](../close-report-delivery.md) runs before other threads are joined, and knows only which thread read the stream
last.

**Fix.** None was built. A plain `atexit` handler runs after the executor that resolves host names has stopped. Joining the other threads first can
deadlock with one that joins the main thread. The report stays, because without it callers paid for text that they never got.

**Test.** Expected to fail: `test_reports_7_end_of_the_main_thread_spares_a_stream_that_another_thread_holds` in
`tests/known_issues/test_client_connection_issues.py`.
