# known-3: a `background` call was charged twice if its first attempt arrived after its retry

Status: fixed

**Rule.** A keyless retry [gets a new answer, and the ledger refunds an earlier attempt](../retry-refunds.md). The test is
`test_background_attempt_that_a_proxy_delivers_after_its_retry_is_refunded` in `tests/simulation/billing/test_retry_refunds.py`. The rest
of this file describes 0.4.0, in which a retry joined a stream.

Found as known-3 by the independent tester of the known and suspected bugs (a model).

## How it showed

A proxy delayed the first connection beyond the SDK's timeout. The retry ran, the first attempt arrived 2 s later, and
100 tokens cost 200 credits.

## Cause

A keyless first attempt always starts a stream, and a `background` stream needs no reader.

## Fix

The SDK has closed a connection before it retries. So the router writes the first byte of the status line, and starts
the stream only after the client has acknowledged it without a reset.

## Failed attempts and rejected options

A retry could note that its first attempt is missing, and that attempt could then join the retry's stream. But if the
first attempt never arrives, the next deliberate repeat would get the old answer.

A tester (a model) showed that the rest is not impossible. A router could answer a keyless `background` attempt with a 307,
which only a client that is still there follows. It was tried on a mock and rejected: with an application's own HTTP client,
the Python SDK follows no redirect and raises, so every such call would fail.

## Test

`test_background_attempt_that_arrives_after_its_retry_starts_no_stream` in `tests/simulation/billing/test_sdk_calls.py`.

## Cost

A keyless `background` call waits for one more round trip and a delayed ACK; not measured. A proxy that acknowledges for
its client, and has not yet noticed the close, still passes the check.
`test_known_3_late_background_attempt_is_free_behind_a_proxy` shows that, and is expected to fail. The router then sees the
same as for a deliberate repeat.
