# JSON output that survives a handoff

## Problem

llama-server starts its grammar anew in each call, so it cannot continue an answer that another worker began. But a grammar's state is a function of the
answer's token ids. The worker rebuilds it with llguidance, and needs only a way to sample under its mask. We began with `json_object`, whose grammar is fixed and so is no hostile input.

## Who samples

| Option | Result |
|---|---|
| The worker samples from the server's 64 best candidates, with Gumbel noise from the seed and the offset | Measured without a mask, and not kept. It is no faster, because both ways cost one call per token. It cannot express a repetition penalty, which needs the logits and not their probabilities, nor `top_k` above 64, so the server's sampler would have to stay beside it. |
| The server samples one token per call, seeded from the seed and the offset, with the mask as `logit_bias` | Built first. Every sampling option keeps its meaning, but rounding changes too many draws: see below. |
| The same, but the server also returns what its samplers left, and the worker draws from that with Gumbel noise | Chosen for seeded JSON. The server omits that list after a partial character, so its own draw stands unless it hit a listed, allowed and whole token. That keeps the distribution exact. |

A mask with thousands of entries cost a prototype about 40 ms. So it is sent at once only if it allows or denies at most 256 tokens. Otherwise the server samples freely, and only
a denied token causes a second call, with the mask and an independent draw. That call also steps the cache back. With SmolLM2-135M, 131 of 388 tokens had a small mask, 257 had none, and 2 needed the second call.

Milliseconds per token, as the median and range of five alternating runs of three answers of up to 40 tokens. Build 9222, Q8_0, one thread of a busy Intel Xeon.
The model with one layer shows the fixed cost that a GPU would see; it wrote only `{}`, so it has no figure for JSON.

| Calls | SmolLM2-135M | Its first layer |
|---|---|---|
| Plain text, four tokens per call | 43.4 (37.4-46.8) | 12.3 (11.1-12.9) |
| Plain text with a seed, one token per call | 46.0 (37.0-47.9) | 17.7 (17.1-18.5) |
| The worker samples, without a mask | 43.2 (40.5-51.9) | 17.5 (16.2-19.1) |
| JSON, without the worker's draw | 43.6 (38.8-53.6) | |

On the whole model the differences are within the noise. The second column shows that a call per token adds 5 ms here, which is 42% of that model's time and would be 12% of the whole one's.
We allowed 10%, so plain text without a seed keeps its calls of four tokens. Audits by Gumbel margins would need the worker's sampler, and that cost.

## Does a continuation equal the uncut answer?

We first cut three seeded answers at each of their 40 tokens, and all 120 continuations were equal. That was misleading: the server still had the prefix in its cache. A replacement
prefills it in one batch, which moves the log probabilities of a Q8_0 model by [about 0.06](llama-probe.md#measurements). The server draws from the cumulative distribution of sorted tokens, where
a swap of two neighbors moves both intervals. Gumbel noise belongs to a token, and does not depend on the order.

| Draw | Equal continuations after a cold prefill (ten seeds, up to 40 tokens, temperature 0.8) | Tokens that differ, computed from two servers' probabilities at the probe's 48 positions |
|---|---|---|
| The server's | 4 of 21 | 10.9% |
| The worker's | 12 of 22 | 2.4% |

So equality is exact only without rounding, as in the tests' F32 model. Validity does not depend on it. Seeded plain text keeps the server's draw, because workers of 0.5.0 use that, and
one seed would otherwise give two answers in one fleet.

## Schemas and tools

[Another entry](structured-output.md) has the routers' part: one grammar for each request, and the verification of its tokens.
