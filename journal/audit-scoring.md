# Scoring a real model's answers

## Problem

[Audits](audits.md) must tell from token ids alone whether a worker ran the model. Honest workers do not agree with each other: with Q8_0 weights, a prefill and a decoding step
pick different tokens at 2.4% of the positions, on one machine with one build. So equality is useless, and we need the size of the error that would explain each choice.
The method is that of Token-DiFR (Karvonen et al., arXiv 2511.20621): seeded Gumbel noise, and a margin for each token.

## Who draws

| Option | Result |
|---|---|
| The server's seeded draw, in aligned calls of four tokens | Not built. It would cost almost nothing. But the auditor would have to copy each build's use of its random generator, and that draw depends on the tokens' order: it repeated [4 of 21 continuations, against 12 of 22](json-output.md). |
| The server drafts four tokens, and the worker keeps those that its own draw confirms | Not built. Each rejected token wastes a decoding step, which costs more than a call. |
| No seed, and a test of the ranks | An earlier experiment needed 8 to 16 times the tokens for 4-bit weights. |
| The worker's draw from the server's candidates, as for grammars | Chosen. A plain answer at temperature 0 needs no draw, so it keeps four tokens per call. |

The price is a limit of 64 candidates, and one byte (the sentinel, U+0001) that a drawn answer never contains.

## Where the logits come from

| Option | Result |
|---|---|
| llama-server | It returns only a call's last position. An earlier experiment took 55 s for an answer, against 5 s with libllama. |
| llama-cpp-python | PyPI gave us its source, which compiles llama.cpp during the installation. conda-forge's package needs build 6191. |
| `ctypes` on the libllama beside llama-server | Chosen: 16 functions and no new dependency, and the tests use the library that they already install. |

The parameter structs change between builds, so we pass an oversized buffer that libllama fills, and set only its first three fields. That works with build 9222 and with the much later one in llama-cpp-python 0.3.38.
It is also why the auditor refuses RoPE options. That later build marks `llama_decode` as deprecated; once it is gone, the auditor fails at its start.
A small llama-server builds the prompts and the fingerprint with the worker's code, because libllama has no Jinja.

## The margin

Worker and auditor share the plan of the listings, the truncation and the scores. Each truncation also returns every candidate's distance from its boundary. A rival with a better score counts only up to
that distance, because an honest worker may not have had it. The second listing of a large mask is accepted at the error that would have emptied the first. A unit test perturbs logits by a known error, draws with the worker's
sampler, and requires that no margin exceeds that error.

A user must not be able to convict a worker. A repetition penalty multiplies rounding errors by up to 10, so margins are divided by it. And a worker no longer reports a refused completion as `invalid_prompt`, which the auditor would have taken for a lie.

## Limits and results

We fixed the factors (2.5 for the mean, 4 for one margin) before scoring any answer of the test sets. Calibration had 105 answers with 37,518 tokens, whose largest window mean was 0.0053 and whose largest margin was 0.71.
[The manual](../docs/performance.md#audits-of-a-real-model) has the table. The honest sets used 1 or 2 threads, 4 to 32 slots, batches of 16 to 512, flash attention on and off, an 8-bit and a unified cache, and both builds (20 answers on 9222). All ran on one CPU type.
Their largest window mean was 0.0067, so a limit without headroom would have failed an honest worker. Margins above 0.2, 0.3, 0.4, 0.5, 0.6 and 0.7 numbered 258, 65, 17, 6, 2 and 0. The largest of 313 true stops was 0.27.

| Liar, 100 answers each | Caught by the mean | By one margin | Median and largest token count until caught | Caught with both limits doubled |
|---|---|---|---|---|
| Random tokens | 100 | 100 | 1, 1 | 100 |
| 135M | 98 | 100 | 18, 82 | 98 |
| Q4_0 | 99 | 58 | 62, 354 | 94, and all 33 groups of three |
| A false stop | 0 | 100 | | 98 |

Both rules are needed. Two answers of the 135M model were loops of about 20 distinct tokens, which any model continues alike, and a margin of 2.9 barely caught them.
The liars' answers ignored the stop token to reach 600 tokens, which favors such loops. Only 42 honest answers had 600 tokens, because generation was our bottleneck at about 25 tokens/s per core.
No failure in 258 windows bounds the honest rate only at about 1% (95% confidence); the distance to the limits is the better evidence. We did not measure a GPU, a larger model, tool calls, or a stop at the most plausible position.

`nobleflow calibrate` on 57 answers, scored by build 9222 instead, took three minutes and gave 0.00996 and 1.59. So the limits vary with the sample, and these too exceed every honest value above.

On a cluster (`examples/llama_handoff/audit.py`), a proxy answered the fingerprint and the probe from Q8_0, and the streams from Q4_0. Two answers of 300 tokens convicted its worker. It lost all 1,243 credits, and five streams were refunded.
The two honest workers passed through a server's and a router's crash, and one of them through a handoff to the liar, without a failure.

## The cost of the worker's draw

Milliseconds that an auditable token adds to a plain one, on a model of one narrow layer with 49,152 tokens. Each of three alternating runs is the median of five answers, on a busy machine.

| Version | Context of 200 | Context of 3,000 | The worker's whole CPU time per token at 3,000 |
|---|---|---|---|
| First | 2.7, 2.6, 2.9 | 3.7, 4.6, 5.2 | 1.9, 2.1, 2.1 |
| The slot's cache is compared as one list, not token by token | 2.3, 3.0, 3.3 | 2.5, 3.2, 3.5 | 1.1, 1.4, 1.5 |
| And the server lists only `top_k` candidates | 2.4, 2.1, 1.7 | 3.3, 4.5, 3.2 | 1.4, 1.6, 1.3 |

The first change saves 0.6 ms at 3,000 tokens, also for a seed without audits. The second saves about 0.5 ms of the server's time at 200, and is lost in the noise at 3,000. Most of the rest is the server's:
each call parses the whole context as JSON and renders it as text again. Only a sampler inside the server's process would remove that.

With the 360M model on four idle cores, a step took 13.2, 11.2 and 12.1 ms plain, and 14.2, 12.8 and 14.1 ms auditable. Two streams took 24.1, 21.9 and 21.8 against 27.0, 24.8 and 24.8, and four took 62.8, 60.7 and 55.6 against 68.3, 57.6 and 67.4.
So the draw costs 11 to 17%, which is about 40 to 55 times the audits themselves. A GPU may lose more, because calls of one token that arrive apart are not batched. We could not measure that.

## Wrong guesses

- We expected conda-forge's build to generate enough answers. It uses only SSE3, and wrote 75 tokens/s on six cores at any batch size. A native build wrote 180 to 210.
- The worker did not start on that later build at all, which refuses a penalty window of −1. The worker now sends the context's length. That build also refuses our calls if it was started with `--grammar`, which remains.
- A unified cache should have batched better. It was slower, presumably because each token's attention passes over the cells of all slots.
- With one thread for each core, calibrating a tiny model timed out on a busy machine, and takes 10 to 15 s with one thread. The library's threads spin while they wait for each other.
