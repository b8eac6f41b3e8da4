# The moderation hook

## Problem
Any key could send any text to volunteers' machines. An operator had no place to check it, short of a proxy that understands three APIs, token ids,
stored conversations and the idempotency rules.

## Decisions
| Question | Choice | Instead of |
|---|---|---|
| The protocol | OpenAI's moderation API, with the wallet, key and model in headers. Existing services fit, and one of your own is ten lines. | A format of our own, which always needs an adapter. Extra body fields, because `model` there names the classifier. |
| What is shown | The encoded `GenerationRequest`, read without a type. These are the bytes that a worker gets, after stored responses are joined. | Each API's body. That misses `previous_response_id` and token ids. `tools`, `grammar` and `tool_calls` were added while the hook was written, and it needed no change for them. |
| One text or one for each message | One. A classifier needs the context, and a client chooses where messages end. | A list, whose verdicts could be cached across turns. |
| When | In the HTTP handler, before admission. No slot or credit is held meanwhile, and a refusal has nothing to undo. | In parallel with the slot and the reservation, which would save their time (19 ms on an idle local cluster). Flagged prompts would then hold slots, and the hook would enter the billing rules. |
| Repeats | A refusal first looks up the idempotency key, like every refusal whose cause may be newer than the stream. | Refusing, which hides a stream that is billed when the service fails between two attempts. Looking up first, which costs every keyed request a ledger call. |
| Failure | 503, after one more attempt if the connection was closed. aiohttp repeats no POST on a reused connection. | A switch that lets prompts pass on failure. Whoever can slow the service could then skip it. |
| `moderation_url` | It needs a restart, and aiohttp is imported only then. | Reloading it. The import would stall a running process for 0.2 s, and an edit could turn moderation off unnoticed. |

## What was wrong at first
- Tools and arguments are JSON text, so `\u0066orbidden` reached the service as an escape and the chat template as a word. Fields other than a message's content are now unescaped.
- Unescaping first walked every value in Python. A request with 24,576 tool calls then blocked the event loop for 177 to 207 ms. Each field is now encoded whole, and prompts over 16 KiB share the time budget of large bodies.
- The timings were first fields of `NewStream`. Tests that compare two requests then failed whenever a millisecond passed. They now reach admission through the sink.

## Cost
Rendering and encoding the input takes this much of the router's CPU, in five runs each on a loaded machine:

| Prompt | Milliseconds |
|---|---|
| One message of 4 kB | 0.01 to 0.05 |
| One message of 2 MB | 1 to 6 |
| 4,096 messages, 2 MB | 7 to 10 |
| 1,000 token ids | 0.15 to 0.6 |
| 131,000 token ids | 22 to 37 |
| 4,096 messages with 24,576 tool calls | 58 to 93 |

On a local cluster with TLS, a flagged request of 4 kB cost its router 2.70, 1.69 and 2.22 ms of CPU, with an HTTPS service and the log's line. One that was refused
before moderation cost 0.56, 0.57 and 0.71 ms. Each figure is the mean of 1,000 requests in sequence. So a call costs 1 to 2 ms on an idle router; it was not measured under load.

With a service that took 2.5 s, the Python client's hedges caused three calls and one charge. A router's crash during the call caused two calls and one charge.

[The diagnosis's entry](diagnosis.md#cost) has the cost for a router without the hook.

## Not done
- A wallet without credits can cause calls to the service. The limit on unanswered calls bounds them for each process, but not their rate.
- No hosted service was called. The format was checked against the types of OpenAI's Python SDK.
