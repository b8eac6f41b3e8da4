# reports-1: after a long outage, the transports cancelled a stream that the application then resumed

**Found by** an independent tester of the fixes to the transports (a model).

**How it showed.** The client lost its network for 75 s, and resumed by hand. The answer ended as `cancelled` at about
240 of 900 tokens.

**Cause.** The fix of closes-4 reported the failure of a started stream as a close, although a network failure must not
cancel.

**Fix.** That part is undone, in both languages.

**Test.** `test_stream_that_fails_after_the_retry_timeout_stays_resumable`, which replaces the test of closes-4 that
required the report.

**Cost.** The credits of such a stream stay reserved for its resume window, as in 0.3.0.

**Review of the changed test.** An independent reviewer of the tests (a model) found the old test wrong: it required a
cancel after a network failure, which the manual rules out. The new one fails in both languages if the report returns.
But no test of the transports' reports then failed if a call that has no receipt at its retry timeout went unreported in
Python. `test_stream_without_a_receipt_is_reported_after_the_retry_timeout` now does, in both languages.
