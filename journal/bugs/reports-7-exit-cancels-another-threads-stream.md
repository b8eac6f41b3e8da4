# reports-7: the end of the main thread cancels a stream that it has handed to another thread

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** The main thread's read failed before the receipt. It gave the stream to a thread that retried later, and returned. That thread got
`idempotency_conflict`, and the charge was refunded. Release 0.6.0 delivered the answer.

**Cause.** [The report at the exit](../close-report-delivery.md) runs before other threads are joined, and knows only which thread read the stream
last.

**Fix.** If the exit still waits for other threads, a new thread joins them and reports afterwards. It exists only if such a request is open, and waits at most 5 minutes.
The clients' loops also resolve host names without the executor once that has stopped. Before, any thread that outlived the main one lost that ability.
On real routers, a thread that read its stream 12 s after the main thread's end got the answer.

**Rejected options.** A child of `multiprocessing` runs no `atexit` handler. Joining in the main thread deadlocks with a thread that joins the main one.

**Test.** `test_stream_that_another_thread_may_hold_is_reported_only_after_that_thread` in `tests/unit/client/test_report_delivery.py`.

**Cost.** After the main thread's end, a lookup of a host name blocks that client's loop.
