# transports-3: a read after the withdrawal overtook its own close report

Status: fixed

**Found by** an independent test of [the withdrawal after 30 s](../close-report-delivery.md) (run by a model).

**How it showed.** After an outage of the caller's network, a second read got 402 in both languages, because the first answer was not yet refunded. With a large wallet and `process.exit`, both answers stayed charged.

**Cause.** The stream changed its key when the report was queued. The new request did not wait for that report, which was in its backoff.

**Fix.** The read first sends the report itself, and fails if no router answers it. It then waits 3 s, in which an open stream releases its credits.

**Test.** `test_read_after_a_withdrawal_sends_no_new_key_before_the_report_is_answered`, and the scenario `waitAfterTimeout` for JavaScript. The first case passes on real processes.

**Cost.** Such a read takes 3 s longer, also if its first report had arrived.
