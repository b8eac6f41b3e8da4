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
This was the design until 0.4.0. [A new answer and a refund](retry-refunds.md) replaced it.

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
it as complete. No event has an `id`. Until 0.4.0, keepalives also had no blank line, which [lost events](bugs/compat-1-keepalive-hides-next-event.md).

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

## Resuming inside the HTTP client
Six popular clients all raised mid-answer when their router died, and none has a hook for resuming. The SDKs, LangChain
and Vercel's all accept an HTTP client or a `fetch`, so the resume happens there and passes on only whole events.

| Cursor | Outcome |
|---|---|
| SSE `id:` fields, and the same POST with `Last-Event-ID` | Uploads the prompt again and needs the ledger to find the key. Any `id:` also exposes the Python SDK to the comment defect above. |
| Read from the start and skip the characters already seen | The transport would have to split and rewrite chunks. |
| **`sequence_number` in chat chunks too, and a GET** | Chosen. One rule covers both encodings, for about 22 bytes per chunk. |

- The end of a body proves nothing behind a proxy, so only an encoding's last event ends a stream.
- A paused router and a long non-streaming answer look the same. Sending white space first would fix the status at 200,
  and `fetch` hides 1xx responses. So after 10 s a second request visits the other routers, while the first stays open.

## The transport's key
The transport added an `Idempotency-Key` to each request, and routers took it for the application's. That turned off what
made the plain SDK safe. With `timeout=2` and an answer of 150 tokens, each of the SDK's retries got a new key: 402, or 450
credits reserved. A stream that was closed before its first event stayed reserved, as did any abandoned non-streaming request.

| Option | Outcome |
|---|---|
| No key for non-streaming requests | Not built. Identical concurrent requests of over 10 s would attach to each other's answers. |
| A route that cancels by key | Not built. Both transports would need a timer to wait for the SDK's retry, and a process that exits cancels nothing. |
| Every close cancels | Not built. The transport also closes connections that it will resume, and so does a proxy. |
| **`Nobleflow-Attempt: N` marks a generated key. A close cancels until the first token is sent, and later the transport cancels by the receipt.** | Chosen. A repeat whose stream was cancelled meanwhile starts anew, as a plain SDK's does. |

The first version gave such a request the 3 s to return that a keyless one gets. Under a router's pause, every
non-streaming answer was then cancelled and written again: billed correctly, but wasted. Now only a close shortens its window.

The SDK tells a transport nothing about a call except its retry count. So the transport remembers the keys of calls that
timed out, by request, and a retry takes one. The same retries tripled `retry_timeout_seconds=5` to 17 s. Python now raises
the SDK's own `APIConnectionError`, which it does not retry. The JavaScript SDK retries any error, so those retries fail at
once from memory, and its own backoff of about 1.4 s remains. A made-up 503 with `X-Should-Retry: false` would have changed
the exception that applications catch.

## Optional tools
Open WebUI 0.12.4 sends its built-in tools with every message, without a `tool_choice`, so its first request was refused.
Text is a valid answer to such a request. Ignoring tools by default would still hide from an agent's developer that they
never work. So it is a setting of the model, which the refusal names.

## Planned restarts
A default answer of 2,000 tokens takes 50 s, and the drain ended at 30 s. Raising that one timeout would also let a
drain without a quorum hang for as long. So the handover keeps its 30 s, and the wait for answers has its own hour,
which covers the longest answer at 40 tokens/s. The client port closes between the two: a refused connection sends DNS
clients and nginx to another router, and a 503 does not. For the same reason a 503 now closes its connection.

In one run with default settings and two processes per router, SIGTERM came 3 s into 12 streams of 2,000 to 3,100
tokens. All completed, the router exited with 0 after 91 s, and 178 requests to the other two meanwhile all succeeded.

## References to earlier responses
`item_reference` needs only an answer, which is retained anyway. `previous_response_id` needs the prompt, which used to
leave at settlement.

| Option | Outcome |
|---|---|
| Refuse it | Breaks the documented way to hold a conversation with this API. |
| Put the prompt in the stream's attributes | Journals it twice, and sends it to every reader and with every query. |
| Store only the new turn and follow the chain | A conversation breaks when its first turn expires. |
| **Archive the expanded prompt unless `store` is false** | Chosen. It is OpenAI's own meaning of `store`, and costs nothing for the other routes. |

## Context overflow
An estimate of four bytes per token refused a prompt of 881 tokens for a context of 2,048. Routers have the vocabulary
but not the tokenizer's rules or the template, so only workers can count, and they answer after a stream's 200. An error
event is not enough: LiteLLM and LangChain recognize an overflow by a 400 and its wording. The head therefore waits for
the first assignment, but only if the prompt has enough bytes to overflow.
