# Keeping the promises through the OpenAI SDKs

## Problem
The SDKs were written for a server that neither resumes nor deduplicates. Earlier experiments with the Python SDK
against a mock transport showed three ways to break our promises:

| SDK behaviour | Risk |
|---|---|
| A retried POST has no idempotency key; only `X-Stainless-Retry-Count` changes. | A lost response is billed twice. |
| A body that ends cleanly, a flat `error` event and `response.failed` all end iteration without an exception. | An interrupted answer looks finished. |
| A comment with a blank line after any `id:`, or a lone `retry:` block, raises `JSONDecodeError`. | Keepalives break the stream. |

## Retries
| Option | Outcome |
|---|---|
| `X-Should-Retry: false` | A dead router sends no header, and that is the case that matters. |
| Deduplicate every identical body | Asking the same question twice would return the same answer. |
| Ask applications for a key | Exact, and supported, but not the unmodified SDK's behaviour. |
| **A key derived from the body; a first attempt rebinds it, a retry attaches** | Chosen. Only requests with the SDK's header pay for the hash and the ledger row. |

A retry first attaches and detaches to learn the receipt, then asks how the stream ended, and only then reads. Reading
at once is one round trip shorter, but a cancelled stream shows its end only after its tokens have been sent, too late
to start anew. An interrupted stream is not started anew: it is charged, so the retry gets the same error.

Identical requests remain indistinguishable; `docs/openai.md` lists what follows. A time limit on attaching would narrow
one case, but a retry after a silent router comes only after the SDK's 10-minute timeout, and would be billed again.

## Errors that raise
Both SDKs raise for data with the key `error`. The Responses `error` event therefore carries its documented flat fields
and a nested `error` too, after `response.failed`. It is not in the journal, so it repeats the last sequence number
instead of taking one. A cancelled chat completion is an error as well, because both `stop` and `length` would present
it as complete. Keepalives have no blank line, and no event has an `id`.

## Sequence numbers
They must be the same on every router, but runs of tokens depend on batching, and a replay has other runs than a live
read. One delta for each token, empty ones included, makes the number a function of the offset. It costs 3.7-4.2 µs per
run of two tokens against 1.7-1.9 µs for a chat chunk (method in `client-write-path.md`). Journaling the run boundaries
instead would tie the storage format to one encoding.

A resume reads from offset 0 and drops the events up to the cursor, because the closing events repeat the whole text.

## Stop strings
The leader matches them on journaled text and ends the stream with the completing token, so a match can span a handoff
and the charge stays the token count. The encoder only holds back a possible start of a match and trims the text. If
workers withheld that text instead, it would be lost with the worker.
