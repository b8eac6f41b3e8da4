# limits-2: behind a proxy, a transport's call that is aborted before its response is not cancelled

Status: fixed

**Found by** an independent tester of the fixes to admission and closes (a model).

**How it showed.** With 40 ms in each direction and aborts after 10 to 250 ms, 46 of 120 calls kept their reservation,
and paid for a few tokens. Before the fix of [trace-3](trace-3-transport-call-pays-twice.md), 47 did.

**Cause.** After the first token, a router takes a transport's close for a failure and waits for its report. The report
needs the receipt, which was still in the proxy.

**Fix.** `POST /v1/streams/close` reports a close by its `Idempotency-Key`. Both transports send it when a streaming call
ends without a response. If the SDK may retry with that key, they wait 10 s for the retry, or the call could pay twice.
JavaScript cannot tell an abort from the SDK's timeout. After a call's only attempt it therefore also sends a report at
once, which a retry within 2 s revokes.

**Test.** `test_call_that_ends_while_a_proxy_has_its_response_is_cancelled`, with both real transports, and
`test_transport_call_that_is_aborted_before_its_response_releases_its_credits`.

**Cost.** One request and one lookup in the ledger for each such call. Closing the Python client waits up to 1 s for
reports. A JavaScript retry that needs over 2 s after its first attempt has timed out pays for that attempt's tokens too.

**The second fix.** The tokens that the proxy had read were still charged, because waiving them on the client's word would make
any answer free. The wallet's refund budget now bounds that, so [a report by key refunds the charge](../callers-without-a-receipt.md).

**Its tests.** `tests/simulation/billing/test_callers_without_receipt.py`, and on real processes behind a proxy that discards the response,
`test_call_whose_whole_answer_is_lost_in_a_proxy_pays_nothing` and the three tests around it in `test_transport_billing.py`.

**What remains.** A client that sends no report pays for what the proxy read.
