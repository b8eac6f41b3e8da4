# Prefilling at llama-server's own speed

## Problem

A user's second and third turns took 12 s to the first token, against 1.2 s on the server directly, and a cold prefill
took three times the server's own time. Without `--parallel`, two concurrent requests both ended as `no_replacement`.

All figures here are from build 9222 (conda-forge, CPU) with SmolLM2-135M-Instruct in float16 and 4 threads, on a shared
32-core AMD EPYC virtual machine at a load average of 8 to 25. No GPU was available.

## The size of a chunk

The worker chose chunks of 0.4 s at a speed measured on 64 tokens, and at least 16 tokens. Seconds for 1,024 tokens, in
calls of one size, one run each:

| Tokens per call | 1,024 | 512 | 256 | 128 | 64 | 31 | 16 |
|---|---|---|---|---|---|---|---|
| Seconds | 3.68 | 3.63 | 4.14 | 5.12 | 6.79 | 37.5 | 39.8 |

A batch has a fixed cost of about 0.2 s, and the server itself works in batches of 512. Small batches take slower code. That table
suggested a minimum of 32 tokens, which was wrong. Milliseconds for one call after 700 cached tokens, median of three:

| Tokens | 4 | 16 | 31 | 32 | 63 | 64 | 128 |
|---|---|---|---|---|---|---|---|
| Milliseconds | 180 | 600 | 1,113 | 912 | 1,525 | 482 | 655 |

| Option | Result |
|---|---|
| One call for the whole prompt | The server's speed, but a job that is stopped blocks the worker for as long, and routers see no progress. |
| One streamed call with `return_progress` | Not built. Progress comes per 2,048 tokens by default, and the call cannot yield to a job that arrives. |
| Equal chunks of up to 512 tokens (a multiple of it on a fast machine) and 4 s; short ones, of at least 64 tokens, only beside a decoding job | Chosen. |

By itself, before the cache was reused, this gave a cold first token at 1.05, 1.01 and 1.13 times the server's time. On
this machine a chunk of 64 tokens takes 0.3 to 0.5 s, so it cannot keep a `max_chunk_seconds` of 0.2.

## The cache

Two causes: a new job took the lowest free slot, and its first chunk was a prefix of the cached tokens, so the server
cut the cache down to that chunk. The worker now tracks each slot's tokens, takes the slot that has most of the context,
and starts at the first token that differs.

- **Privacy.** A hit shows in the time to the first token, so a wallet could test guesses of another's prompt. A job's
  first call on a slot of another scope has `cache_prompt: false`. A keyed hash of the wallet was the first idea for the
  scope, but it needs a secret in the scheduler and lets volunteers match a user among themselves. The scope is instead
  the receipt of the wallet's first recent job on that connection, which the worker has seen anyway.
- **Placement.** Each pool remembers the last worker of as many conversations as it has slots, by wallet and first
  question. There is no directory across processes: the client's keep-alive connection usually returns to the same one.
- **Speed estimates.** A cache hit looked like a prefill of thousands of tokens in no time, which would shorten the
  deadline of that worker's next real chunk. `accepted` now carries the cached count.
- **The first token.** A prefill call always samples one token. It is kept, and sent as soon as the job may decode.

`examples/llama_handoff/compare_speed.py`: turns of 1,200, 60 and 60 words, three conversations, each turn on a second
server and through the cluster alternately. Seconds to the first token, and the ratio to the server's own:

| Turn | Server | Cluster without scopes | Cluster | Ratio |
|---|---|---|---|---|
| 1 | 4.00, 3.76, 3.76 | 4.74, 4.57, 5.10 | 3.79, 3.70, 3.91 | 0.95, 0.99, 1.04 |
| 2 | 0.67, 0.72, 0.63 | 5.56, 3.88, 5.32 | 0.70, 0.71, 0.74 | 1.05, 0.98, 1.18 |
| 3 | 0.67, 0.78, 0.75 | 5.44, 5.69, 5.07 | 0.72, 0.76, 0.80 | 1.08, 0.98, 1.07 |

The column without scopes is from an earlier run. A third run, with scopes, gave ratios of 0.87 to 1.16. The other 23
tokens took 0.98 to 1.14 times the server's time, and 0.86 to 1.29 in the other two runs.
Models with sliding-window or recurrent layers were not available. For those, the
server may reuse less than the worker expects.

## A warm handoff beside a cold one

`examples/llama_handoff/run.py`: a prompt of 654 tokens, and SIGKILL for the writing server after 85 tokens of the answer,
inside a character. The stall in seconds, cold and warm alternately:

| A standby's chunks | Cold | Warm |
|---|---|---|
| 0.4 s, at least 32 tokens | 2.32, 2.62, 2.40, 2.51 | 1.02, 1.33, 0.94, 1.37 |
| Five times a batch's fixed cost, at least 32 tokens | 2.10, 2.17, 2.31 | 1.06, 1.31, 1.02 |
| The same, at least 64 tokens (chosen) | 2.15, 2.13, 2.28 | 1.10, 1.04, 1.00 |
| The same, later, with a top-up after 0.08 s of lag instead of 0.15 | 3.13, 2.14, 2.40 | 0.26, 0.52, 0.29 |

The first row looked like a success until the server's log showed that the standby had prefilled only two thirds of the
context, in chunks of about 35 tokens. A longer prompt would have gained little. With longer chunks it is ready in time.
The second that remained was its top-up: fewer than 64 tokens cost about 30 ms each here, half as much as decoding them.
Evaluating cached tokens again to fill a batch of 64 might halve it. That was not built, because it suits only this CPU
build.

## Slots that share one context

Without `--parallel` the server has four slots in one cache, and reports the whole size for each. `/props`, `/slots` and
`/v1/models` are the same as for four separate contexts.

| Option | Result |
|---|---|
| Fill the slots at start to find out | Exact, but it prefills a whole context: minutes for a long one. |
| See whether the server clears idle slots | Exact with the default `--cache-ram`, but blind with the `--cache-ram 0` that the manual asks for. It is still done. |
| Refuse a job whose prompt and `max_tokens` do not fit beside the others | The stream was already accepted on that slot. |
| Use one slot of a server that has four, unless `--slots` is given | Chosen. It costs `--parallel 4` one option, and the worker prints which. |

An explicit `--kv-unified` with `--cache-ram 0` remains undetected until the context overflows. The worker then exits and
names the cause.
