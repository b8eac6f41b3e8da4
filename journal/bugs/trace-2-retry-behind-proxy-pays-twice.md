# trace-2: behind a proxy, one streaming SDK call pays for two streams

Status: fixed

**Rule.** A keyless retry [gets a new answer, and the ledger refunds an earlier attempt](../retry-refunds.md). The test is
`test_streaming_call_pays_once_if_a_proxy_took_its_first_response` in `tests/simulation/billing/test_retry_refunds.py`. The rest of this
file describes 0.4.0, in which a retry joined a stream.

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** Behind the shipped HAProxy, the client's network failed just after its request. The proxy read 240
tokens for 5 s and closed, which cancelled the stream. The SDK's retry then paid for 400 more.

**Cause.** The proxy's TCP answers the [verification](record-1-caller-without-a-byte.md), and a keyless retry leaves a
cancelled stream.

**Fix.** None. The router sees the same bytes if the client read those tokens and stopped the answer, and the first
attempt of its next identical call was lost. There both charges are right. A key avoids it, because its stream is not
cancelled.

**Failed attempts and rejected options.** Refunding the cancelled stream at a retry would make answers free for any
client that sets the retry header. Returning that stream would give the call a cut answer.

A tester (a model) proposed to start the retry's stream from the cancelled stream's tokens, and to charge only new ones. That
was not built: in the other history, Regenerate would continue the answer that its user had stopped.

**Test.** `test_trace_2_streaming_call_pays_once_if_a_proxy_took_its_first_response`, expected to fail.

**Cost.** None.

**What remains.** All of it, for calls with neither a key nor our transport.
