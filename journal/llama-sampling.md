# Sampling on a volunteer's llama-server

## Problem

A request must mean the same on every worker as on the operator's reference server. It did not, for two reasons.

- The worker sent only the parameters that the user had set, so the volunteer's options filled in the rest.
  `--repeat-penalty 2` changed an answer at temperature 0, and `--temp 5` wrote garbage that was paid.
- Each call restarts the server's random generator. The seed of a call came from its first position, and a call had four
  tokens, or one during another job's prefill. So a seeded answer depended on the worker's other jobs.

## Every option of build 9222

We went through `--help` and the server's parsing of requests (`server-task.cpp`), and ran the options against a small model.

| Options | Treatment |
|---|---|
| Temperature, top-k, top-p, min-p, typical-p, top-n-sigma, dynamic temperature, the three penalties and their window, DRY, XTC, the samplers' order | Set in each call. The value is the request's, else that of the model's entry, else the GGUF file's `general.sampling.*`, else llama.cpp's default. |
| Mirostat, adaptive-p | Off in each call. They keep state between tokens, which neither a short call nor a handoff preserves. `nobleflow fingerprint` refuses a reference that uses them. |
| `--seed`, `--ignore-eos`, `--n-predict`, `--logit-bias`, `--no-cache-prompt`, `--cache-reuse`, `--backend-sampling` | Set in each call. This build ignores `--logit-bias` anyway. |
| `--grammar`, `--json-schema` | Disabled in each call, and refused in a reference. |
| `--reverse-prompt` | Harmless: it ends a call early, which returns all its ids. Refused in a reference. |
| LoRA adapters | In the fingerprint, by content and scale. Each call repeats the scales, because a POST can change them. |
| Control vectors, RoPE, YaRN, `--override-kv`, a cache type below 8 bits | In the fingerprint, from the process's arguments and environment. The API reports none of them. |
| Chat template, `--chat-template-kwargs`, `--reasoning`, `--jinja`, `--prefill-assistant` | Already in the fingerprint, through its sample prompts. |
| `--context-shift`, `--keep` | Harmless: no call exceeds the context. |
| `--special`, `--reasoning-format`, `--reasoning-budget` | Harmless: they affect only text or the chat endpoint, and the worker reads ids from `/completion`. |
| Speculative decoding | Harmless: the model samples each token itself, and the draft only saves time. |
| Threads, devices, batch sizes, flash attention, caches of 8 bits or more | Harmless: they change only the rounding. |

The boundary between cache types comes from the total variation distance of the next token's distribution from that of an
`f16` cache (SmolLM2-135M, mean of four prompts): 0.0004 without flash attention, 0.005 with `q8_0`, 0.027 with `q5_1` and
0.049 with `q4_0`.

## Where the defaults come from

| Option | Result |
|---|---|
| Put the server's defaults into the fingerprint | Not built. It changes every fingerprint, and refuses volunteers whose options are easy to override. |
| Constants in the worker | Alone, it would discard the defaults in a model's GGUF file. `/props` cannot tell those from the volunteer's options. |
| The worker reads the GGUF metadata | Chosen as the base, so an entry without `sampling` works. The parser has 40 lines; the `gguf` package needs NumPy. |
| The router fills the request from the model's entry | Chosen on top. The operator can tune a model, and the values are journaled with the stream. It also overrides the seven common parameters on workers of 0.4.0. |

The request's hash is computed first, so a repeat with an `Idempotency-Key` still matches after a change of `sampling`.

## Seeds

| Option | Result |
|---|---|
| Align calls to multiples of four tokens | Not built. A prefill beside the job, or a handoff, cuts a call anywhere, and going back needs a cache that can step back. |
| Sample in the worker from the server's 64 best candidates | Not built. It needs one call per token too, and cannot express `top_k` 0 or above 64. Grammars will need it, and can replace `ServerSampler`. |
| One call per token, seeded with a hash of the seed and the offset | Chosen. The server's own samplers apply, and a handoff does not change the draws. |

Milliseconds per token and job, as the median and range of five alternating runs of 48 tokens after a prompt of 200. The
machine was a shared Intel Xeon with a load average of about 26. The two-layer model shows the fixed cost that a GPU would see.

| Calls | Two layers, 1 thread | SmolLM2-135M, 3 threads |
|---|---|---|
| Four tokens, without the sampling options, as before | 1.03 (1.02-1.06) | 61 (50-68) |
| Four tokens, with all options | 1.09 (1.03-1.10) | 59 (53-65) |
| Seeded | 2.49 (2.44-2.58) | 59 (58-67) |
| Two jobs without a seed | 1.79 (1.70-2.08) | 108 (89-120) |
| One seeded and one other job, both one token per call | 3.58 (3.50-3.74) | 113 (98-137) |
| The same, with four calls beside one call of four tokens | 2.75 (2.73-2.88) | 123 (106-135) |

A seed costs 1.4 ms per token, which is lost in the noise on a CPU. Each of the last two rows wins on one model. We chose
the first, because a step remains one call for each job, and its predicted duration stays right.

The server reads a seed modulo 2³², and 2³² − 1, which is also −1, asks for a random one. The worker used to treat −1 as a fixed
seed, and now follows the server. A seeded answer has the reference's distribution, but not its text: the server takes all
draws from one generator, which a call cannot resume.

Rounding remains, because a token that is evaluated in a larger batch gets slightly different logits. With SmolLM2-135M and
the default `f16` cache, we compared answers of 48 tokens on an idle and on a busy server. Through a worker, 1 of 24 seeds
differed, and directly on the server 0 of 24. At the differing token, the boundary between two candidates was at a cumulative
probability of 0.6836 when evaluated alone and 0.6825 in a batch, and the draw lay between them. Only evaluating every
token alone would remove that, at the price of all batching.

## Wrong guesses

- `"grammar": ""` does not clear the server's grammar; it selects it. Making it lazy, with a trigger that never comes, does. A
  trigger by token id would be cleaner, and is refused with 400.
- We overrode `--reverse-prompt` in the same way, until removing that override failed no test.
- We expected the penalties' window to restart with each call. It does not: the server feeds the whole prompt to its samplers.
- A request may not use the aliases of sampler names that a GGUF file may use. The server drops them silently.
- A finished `--grammar` together with `ignore_eos` ends the server's process.

## Tests

`tests/integration/llama` runs the real server on a generated model. One test compares all settings of a call with those of
a server without options, so it fails if a later build adds or changes a default.
