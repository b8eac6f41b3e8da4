# JSON output that survives a handoff

## Problem

llama-server starts its grammar anew in each call, so it cannot continue an answer that another worker began. But a grammar's state is a function of the
answer's token ids. The worker rebuilds it with llguidance, and needs only a way to sample under its mask. We began with `json_object`, whose grammar is fixed and so is no hostile input.

## Who samples

All figures are from build 9222 on a busy AMD EPYC. "Narrow" is a model of one small layer with Granite's 100,352 tokens, which shows the fixed cost that a GPU would see.

| Option | Result |
|---|---|
| The server samples one token per call, with the mask as `logit_bias`, and a mask above 256 entries only after a denied token | Built first, and removed. Every sampling option keeps its meaning. But each entry costs the server about 4 µs, and a denied token two more evaluations. |
| The mask as a GBNF grammar | Not built. A prototype aborted the server with one. |
| The worker draws from the server's 64 best candidates, with Gumbel noise from the seed and the offset | Chosen. The server applies the penalties, and a mask of up to 256 tokens is raised by a bias that the worker subtracts. If a larger one denies all candidates, a second call lists 512. |
| The server drafts four tokens, and the worker keeps the allowed ones | Chosen on top, without a seed and after 24 open masks in a row. By then the calls have cost about what one rejected draft does. |

We had thought that the worker's draw could not express a repetition penalty. It need not, if the server applies it first: the penalty divides a biased logit, so the bias of a token in its window is multiplied. That is exact for positive logits.
The server omits the candidates if its own sample is a partial character, so a bias of 800 makes it sample a sentinel, and a temperature of 16 keeps the other probabilities within float32.

Milliseconds per token through the worker, in three alternating runs. Each is the median of five answers of 41 tokens. The new version had no drafts yet.

| Answer | Narrow, old | Narrow, new | Granite 350M Q8_0, old | Granite, new |
|---|---|---|---|---|
| Plain, four tokens per call | 6.5, 6.6, 6.1 | 5.8, 7.1, 6.4 | 29.4, 34.3, 33.1 | 30.6, 33.7, 35.2 |
| Plain with a seed, one per call | 9.4, 9.3, 9.0 | 8.1, 9.3, 8.6 | 31.8, 36.4, 38.0 | 32.9, 35.6, 36.6 |
| Free text under a grammar | 9.5, 9.4, 9.7 | 9.7, 12.6, 11.7 | 30.7, 35.4, 38.0 | 34.5, 37.5, 40.5 |
| `[a-z]+`, a large mask that the model resists | 78, 84, 83 | 9.4, 12.5, 10.9 | 74, 78, 76 | 35.7, 40.2, 41.6 |

The large mask is gone. But the worker's draw adds 3.6 to 6.5 ms to a plain token, which is more than the server's draw did, and 11 to 15% on Granite. So plain text keeps the server's sampler. Three changes reduce the cost:

| Change | Its gain |
|---|---|
| A slot's calls keep their connection | 0.6 ms of the worker's CPU per call. A seed now adds 2.2 to 2.3 ms on the narrow model, instead of 2.7 to 2.9. |
| A mask is a bitmap instead of an integer | 0.25 ms per token |
| Drafts | Free text of 201 tokens takes 0.34 calls per token on Granite, instead of 1. On the narrow model, whose random tokens are often denied, it adds 2.0 and 1.5 ms, against the old version's 3.4 and 2.7. Granite's times in that series were lost in the machine's load. |

What remains of a drawn token is about 2.2 ms for the call, 0.8 ms for the candidates and 1.0 ms for the mask's round trip.

## Masks in a child process

llguidance can overflow its stack, and holds the GIL while it consumes tokens. So each constrained answer gets a process of about 70 MiB, and one is kept ready, because a start takes 0.5 s. A mask takes 0.12 ms there, and 1.0 ms with
the round trip. asyncio's subprocess pipes took 0.7 ms instead of our thread, but raised errors when the event loop closed, and were removed. A step waits 10 ms for a mask, and then runs without that job.

The first mask is computed while the prompt is tokenized. We killed the worker of an answer on the narrow model 1.5 s after its first token, seven times with a schema and without, alternately.
The client's longest wait had a median of 88 ms (80 to 133) and 94 ms (78 to 156). With `warm_standbys = "always"` it was 89 (52 to 177) and 93 ms (78 to 106).

## Tools in the template

`/apply-template` also converts each tool's schema to the server's own grammar. That refuses a `pattern` without anchors and `"$ref": "#"`, and **50,000 nested groups in a pattern crashed the server**. With `tool_choice: "none"` it skips the conversion.
With the real templates of Qwen 2.5 and 3, Llama 3.1 and 3.2 and Mistral Nemo, the prompt stays the same, those schemas pass, and the right format is detected. None is detected for SmolLM2, SmolLM3, Gemma 3, Qwen3-Coder and Mistral 7B.

Adding a conversation with tools to the fingerprint would have refused every earlier worker. So its hash is a separate part, and a worker with another one loses only the capability.

Granite 4.0 350M is trained for tools. On it, the OpenAI SDK's `parse()` and a streamed call (three times each), the Agents SDK, LangChain's `bind_tools` and `with_structured_output`, and pydantic-ai each gave valid output and an exact charge through a worker's and a router's crash.
So did the Vercel AI SDK, twice with `Output.object` through Chat Completions, and twice with a streamed tool loop through Responses.

## Does a continuation equal the uncut answer?

Our first test found 120 of 120 continuations equal, which was misleading: the server still had the prefix in its cache. After a cold prefill of SmolLM2-135M Q8_0, the server's draw gave 4 of 21, because it depends on the order of the tokens, and Gumbel noise 12 of 22.
To find out why, we cut twelve seeded answers of up to 40 tokens twice each, at temperature 0.8, and compared the logits too:

| Model and server | Equal | Mean error of the gap between the two best logits |
|---|---|---|
| SmolLM2 Q8_0 | 10 of 24 | 0.108 |
| The same, with an F32 cache and without flash attention | 10 of 24 | 0.107 |
| The same, with `--ubatch-size` 1, 16 or 31 | 24 of 24 | 0 |
| The same, with `--ubatch-size 32` | 23 of 24 | 0.004 |
| SmolLM2 F16; F32 | 24 of 24 | 0.004; 0.00001 |
| Granite Q8_0 | 17 of 24 | 0.138 |
| Granite F16 | 24 of 24 | 0.005 |

So the cause is neither the sampler nor the cache's type, as we had guessed. From 32 tokens on, this build multiplies quantized weights with other code, presumably its BLAS back end, which does not round the activations to 8 bits as decoding does.
A replacement prefills tokens that the first worker had decoded. In the first row, ten answers diverged because two tokens changed their order under the noise, and four because a token crossed the limit of top-p or min-p.

Small batches would give up fast prefills, and two different GPUs would still round differently. So we accept it. Validity does not depend on it. Seeded plain text keeps the server's draw, because workers of 0.5.0 use that, and
one seed would otherwise give two answers in one fleet.

## Schemas and tools

[Another entry](structured-output.md) has the routers' part: one grammar for each request, and the verification of its tokens.
