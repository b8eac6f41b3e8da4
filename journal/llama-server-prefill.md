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

A batch has a fixed cost of about 0.2 s, and the server itself works in batches of 512. Below 32 tokens llama.cpp leaves
its BLAS path, and 31 tokens take more than twice as long as 64.

| Option | Result |
|---|---|
| One call for the whole prompt | The server's speed, but a job that is stopped blocks the worker for as long, and routers see no progress. |
| One streamed call with `return_progress` | Not built. Progress comes per 2,048 tokens by default, and the call cannot yield to a job that arrives. |
| Equal chunks of up to 512 tokens (a multiple of it on a fast machine) and 4 s; short ones, of at least 32 tokens, only beside a decoding job or for a standby | Chosen. |

By itself, before the cache was reused, this gave a cold first token at 1.05, 1.01 and 1.13 times the server's time. On
this machine a chunk of 32 tokens takes about 0.3 s, so it cannot keep a `max_chunk_seconds` of 0.2.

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
| 1 | 5.08, 4.50, 3.84 | 4.74, 4.57, 5.10 | 4.42, 4.39, 3.79 | 0.87, 0.97, 0.99 |
| 2 | 0.70, 0.68, 0.66 | 5.56, 3.88, 5.32 | 0.77, 0.74, 0.77 | 1.11, 1.08, 1.16 |
| 3 | 0.75, 0.78, 0.73 | 5.44, 5.69, 5.07 | 0.72, 0.75, 0.82 | 0.96, 0.97, 1.12 |

The column without scopes is from an earlier run. The other 23 tokens took 0.95 to 1.16 times the server's time, and
0.86 to 1.29 in the earlier run. Models with sliding-window or recurrent layers were not available. For those, the
server may reuse less than the worker expects.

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
