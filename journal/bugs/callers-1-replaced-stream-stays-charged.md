# callers-1: a transport's late repeat paid for two streams

Status: fixed

**Found by** an independent test of the clients (run by a model).

**How it showed.** A caller's network failed just after it had sent a call through HAProxy, which read the response for some seconds. When the network returned after the resume window,
the call succeeded with a second stream of 1,504 credits, and the first stayed charged with 727. After the retention, a non-streaming call paid for two whole answers.

**Cause.** A repeat whose stream is abandoned or expired rebinds its key to a new stream. The call then succeeds, so it sends no close report, and a later one would name the new stream.

**Fix.** A transport repeats its POST only if it lacks the receipt, so the repeat says what a final close report says. The router makes that report's refund before it replaces the stream,
and answers 503 if it cannot. The same mistake was in the report itself, which refunded nothing once the stream had expired. Both now use `refund_missed_stream`.

**Options.** Refunding inside the ledger's reservation would be atomic, but needs a mark on a receipt that is not settled yet, and so a new format. With the refund first, a crash between the two steps only repeats it.

**Test.** `tests/simulation/billing/test_late_repeats.py`. The first case passes on real processes, for an abandoned and for an expired stream.

**Cost.** One more ledger operation for a replaced stream that had tokens. The refund rests on the client's word, so it uses the wallet's budget.

A later independent test found that a final report now also refunds an expired `background` stream, because only the journal knew that flag. That stays, and the manual says so:
such a caller can no longer read its answer, and a forged report gains no more than one for any other stream.
