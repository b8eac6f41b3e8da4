# Continuing a real model from token ids

## Problem

A replacement must get the exact token ids of the prefix; tokenizing the text again can give other ids and another
count. llama-server accepts ids as a prompt, but its streaming mode does not return them all. `process_token` sends no
event for a token that ends inside a UTF-8 character, and the next event carries only its own id. With build 9222 and
SmolLM2-135M-Instruct, the nine tokens of ` 🌊🌊 東` arrived as three events with three ids.

## Options

| Option | Result |
|---|---|
| Stream, and tokenize an event's text when the token counter skips. | Not built. It gives ids that spell the text, but not always the sampled ones, or as many. |
| Stream, and on a skip generate that character again without streaming. | Not built. A character that is sampled with probability p survives with p², which biases the model against exactly the scripts that need several tokens per character. |
| Non-streaming calls of a few tokens on a pinned slot with `cache_prompt`. | Chosen. They return every id. |

Milliseconds per token and job, 48 tokens after a cached prompt of 200, three alternating runs, 3 threads of the
conda-forge CPU build on a shared AMD EPYC virtual machine. The short calls include one `/detokenize` per token.

| Jobs | Streaming | Calls of 1 token | Calls of 4 tokens |
|---|---|---|---|
| 1 | 66, 69, 62 | 71, 78, 76 | 63, 72, 75 |
| 2 | 116, 112, 116 | 143, 140, 131 | 106, 116, 265 |

Single tokens cost 15 to 20% more than streaming. Four are within the noise of the machine (265 is an outlier that was
not investigated), so a step is four tokens. No GPU was available; there the fixed cost of a call will weigh more.

Short calls also give the worker the steps that the protocol wants. It chooses the
[prefill chunk](llama-server-prefill.md), can prefill a standby without sampling its answer, and predicts each step from recent ones.

## What went wrong

- **A call that starts inside a character failed with status 500**, "Failed to parse input at pos 0". The server runs its
  chat parser on raw completions too, and the default parser rejects a leading continuation byte. The fake server of the
  unit tests had been written from `process_token` alone, so they passed; the first real run failed. `reasoning_format:
  none` and streaming do not help. A `chat_parser` field with an empty grammar does. That field is internal to the
  server, so run the example again after an upgrade. The fake now fails in the same way.
- `n_predict: 0` still samples one token. A prefill call ignores it.
- Each call restarts the sampler, so a fixed `seed` would repeat the same random draws every four tokens. The seed is
  mixed with the context length. That was not enough: see [Sampling](llama-sampling.md#seeds).
- According to its source, a server with a unified cache clears idle slots when another task starts, which would repeat the
  whole prefill at every step. The worker tests for that at start and asks for `--cache-ram 0`.

## The vocabulary

Routers render text from ids, so they need the bytes of every id as the server would write them.

| Source | Result |
|---|---|
| The GGUF file | Not built. It needs NumPy for the `gguf` package, and a second implementation of each tokenizer type's escapes. |
| `/detokenize` for each id | It replaces the bytes of a partial character with U+FFFD. |
| One completion with `n_probs` equal to the vocabulary's size | Chosen. Each candidate has its `bytes`, empty for a control token. 49,152 ids took 0.6 s. |

`examples/llama_handoff/compare_text.py` compares 20 nearly random answers of 50 tokens with `/detokenize`. All were equal
for two tokenizers:

| Tokenizer | Answers with a leading space | Non-ASCII characters | Invalid byte sequences |
|---|---|---|---|
| SmolLM2's byte-level BPE | 3 | 22 | 6 |
| SentencePiece with byte fallback, trained for this test, in a model of random weights that favour byte tokens | 4 | 33 | 327 |

One difference was found and kept: `/detokenize` writes U+FFFD for an incomplete last character. Routers omit it, as the
server's stream does.

## The handoff

`examples/llama_handoff/run.py`: two servers (float16, 4 threads each), three routers, temperature 0, 80 tokens. The
writing server gets SIGKILL after 25 tokens.

```
worker-1 wrote 25 tokens, then its server was killed: '🌊 東京 café море\n🌊 東京 café море'
worker-0 wrote the other 55: '\n🌊 東京 café море\n🌊 東京 café море\n🌊 東京 café море\n🌊 東京 café море\n�'
31 tokens ended inside a character
the stall was 3.60 s
charged 80, paid 55 to worker-0
the token ids spell exactly the delivered text
```

The stall includes the prefill of the whole context on a CPU, with a load average of 32 on 32 cores. A second run, at
a load average of 18, gave the same text and a stall of 1.42 s. The last character is U+FFFD because `max_tokens` fell
inside it.
