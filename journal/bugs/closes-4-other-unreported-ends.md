# closes-4: the transports did not report a call that failed or was dropped

**Found by** the fixer of [workload-2](workload-2-non-streaming-close-is-not-reported.md) (a model), in the code. It was
reproduced with scripted servers, not with a cluster.

**How it showed.** No report followed a refusal after an attempt with an unknown outcome, a stream that failed after its
retry timeout, or a Python stream that was garbage collected unread.

**Cause.** Each way to end a call had its own condition for a report.

**Fix.** The rule of workload-2, and a finalizer in Python. A JavaScript application must still close a stream that it
stops reading.

**Test.** `test_refusal_is_reported_if_an_earlier_attempt_may_have_a_stream` and `test_garbage_collected_stream_is_reported`.

**Cost.** Reporting a stream that had started broke resuming by hand, so that part was
[undone](reports-1-outage-cancels-resumable-stream.md).
