# Tool calls and schemas that survive a handoff

## Problem

Every agent framework got 400. [Workers](json-output.md) could already continue under a grammar, because its state is a function of the token ids. Three things were missing in the routers.
One invalid token from a dishonest worker would reach the client, and no replacement could continue that prefix. Any router must derive the same calls from the journal. And a schema is hostile input.

## One grammar

The router turns the format, the tools, `tool_choice` and the model's reasoning markers into one Lark grammar, which is journaled with the request. Workers know nothing about formats, so a new one needs no new worker.
The grammar fixes every byte around the arguments, so the parser repairs nothing. No record type was added.

llguidance's lexer is greedy and does not backtrack. That broke Llama 3, whose calls are plain JSON, three times:

| Case | What happened | Remedy |
|---|---|---|
| A newline between reasoning and a call | It began the lexeme of free text, which then forbade the call. | The trigger's lexeme includes leading whitespace. |
| A schema beside tools | After `{"` only the trigger's lexeme was alive, so no JSON answer was possible. | The trigger is split into JSON's own lexemes. |
| A schema whose first key is `name` | The parser could take the answer for a call, with unverified arguments. | Such an answer has `:` after its keys, and a call `: `. |

The first two made valid output impossible, which a test of random answers against the parser cannot see. That test therefore also counts how many calls and values it got.

## Where tokens are verified

These are llguidance 1.11's costs on one core, in runs of about four bytes:

| Schema | Compiling | Per run |
|---|---|---|
| An ordinary one; 30 tools | 1.3 ms; 7.8 ms | 1 to 2 µs |
| `anyOf` of 300 arrays | 44 ms | 3.4 ms, at most 13 ms |
| 100 ambiguous recursive alternatives | 13 ms | 6.5 ms |
| `^((a{1,100}){1,100}){1,100}$` | It passes. | 1.4 ms per byte after 40 bytes, 16 ms after 80, 160 ms after 160 |
| A chain of 2,000 `$ref` | Segmentation fault | |

We had planned to try each schema in a child process, and then to verify in the router under llguidance's limits on fuel. The fourth row ended that: those limits do not stop a slow `consume_tokens`,
and no trial finds every such schema.

| Option | Result |
|---|---|
| In the router's process | Rejected, as above. One request could stop every stream. |
| A pushdown automaton of our own in the data plane | Not built. It would cost almost nothing, but must accept exactly what the workers' llguidance does, including patterns and number ranges. |
| A process for each stream | Not built. It needs a wake-up for each run. |
| One child process with the model's vocabulary | 1.0 µs per token, but 0.2 to 0.4 s to index 100,000 tokens, in each process and for each model. |
| One child process that matches bytes | Chosen. It takes 1.6 µs per token and needs no vocabulary, so a fork server starts one at once. A kernel spells the tokens. |

`try_consume_tokens` would keep a matcher usable after an invalid token, but costs twice as much. So a matcher is disposable: after any failure, or if the writer took fewer tokens than were verified, a new one replays the committed tokens.
A repeated offset is never sent to it, because a worker could repeat it with other tokens and have the rest verified against those.

A wallet that exceeds its budget in the shared process is moved to one of its own, and so is one whose matcher was running when a CPU timer killed that process. Eight bytes of shared memory say which that was.
Isolation costs an innocent wallet little, so the limits can be strict. A hostile wallet delays the others once in ten minutes on each process.

A slow grammar also exhausts a worker's budget. A refusal after some tokens used to count for nothing, so such a stream went through the whole fleet. It now counts as harm, which stops at four workers.

## Parsing calls

As with [reasoning](reasoning.md), the data plane writes most tokens from a template. Python gets the tokens around a call's name, and those with `}`. It then reads the skipped text to learn whether that brace is inside a string.
Mistral's trigger renders nothing, so the reader writes U+0000 for it, which the grammar excludes from text. The parser is then a function of the text alone.

The native API resumes at any offset without the earlier text, and its clients ignore unknown fields. We left its events as they are, and added one route for the parsed message.

## What llguidance enforces wrongly

A test with about 100 unusual schemas found two cases in which a finished answer was invalid. Numbers pass through doubles, so an `enum` of 1234567890123456789 gave 1234567890123456768. And `minProperties` counts a repeated key twice. Both are now refused.

llguidance's lenient mode still refuses 64-bit bounds and many patterns, so one such tool failed a whole request. We first removed only lookarounds. Now every group of keywords that fails by itself is removed from a tool that is not strict.
Clamping a wide bound to 2⁵³ would keep answers valid, but would force a wrong value where a 64-bit id is meant.

The caches of compiled grammars were first shared by all wallets. A request without credits then learned from its 402, after 7 to 34 ms instead of 130 to 332, that another wallet uses 50 given tools.
They are now kept by wallet, so each wallet's first use of a schema on a process has [a cost of its own](#a-wallets-first-use).

## Costs

All runs had three routers on three cores of a machine with much other work, so only large differences mean anything.

**Router CPU under load,** with the grammar processes: `evening-peak` at scale 0.03, about 500 streams per process, with `constrained_share` 0 and 1. The runs alternated, in this order.

| Code | Plain, µs per token | With a schema |
|---|---|---|
| Each batch of runs is sent at once, and every first token gets an entry of its own | 14.3 | 20.9 |
| One request per tick, and only a replacement's first token gets such an entry | 29.2, 16.4 | 18.3, 17.8 |
| Caches by wallet, with 150 wallets | 12.9 | 68.5 |

The two changes of the second row were made together. A test suite began on the same cores during the run with 68.5, whose load generator lagged by 1.3 s, and the one with 29.2 was disturbed too. So the last row says nothing about the caches.
Against the quietest plain runs, 12.9 and 14.3, a schema costs 1.24 to 1.42 times as much. The median added latency rose from 50 and 62 ms to 108 and 111 ms, which is the extra tick.

**On a quiet machine, with the caches by wallet** (e8db369c, the same workload with TLS, side by side, three valid rounds), the routers took 14.0, 13.4 and 16.2 µs per plain token, and 21.0, 21.2 and 27.0 with a schema.
That is 1.50, 1.58 and 1.67 times as much, so **the target of 1.5 is missed.** The added latency's p99 was 168, 169 and 254 ms, against 112 to 115.

**With 100 streams per process,** through Chat Completions, and before the second row's changes (`python -m benchmarks.structured_output`, three rounds):

| Answer | µs per token |
|---|---|
| Plain | 45.5, 52.1, 52.7 |
| Schema | 65.8, 63.3, 68.5 |
| Text, with ten tools offered | 74.9, 66.7, 64.1 |
| A call | 75.3, 65.1, 65.9 |

The grammar processes took 7 to 9 µs of that. In the first round, tools exceeded the 1.5 times that we allowed.

**A plain request** took 24,596 bytecodes before the feature and 24,819 after it (`benchmarks.request_cost`). A plain token costs one more comparison in the writers' loop and two in the readers'.

**Handoffs,** when the workers of 300 streams all close their connections, as the median and the longest stall in ms:

| Round | Plain | Schema | Call |
|---|---|---|---|
| 1 | 121, 232 | 121, 226 | 123, 225 |
| 2 | 122, 195 | 122, 198 | 126, 227 |
| 3 | 144, 306 | 146, 193 | 147, 214 |

**Beside 12 hostile streams** of one wallet, the longest wait between two chunks of any other stream, in ms. Each row is one run.

| Other streams | Beside an ordinary schema | Beside a slow `anyOf` | Beside the endless pattern |
|---|---|---|---|
| 150 plain; 150 with a schema | 82; 104 | 120; 122 | 116; 149 |
| 20 plain; 20 with a schema | 53; 56 | 53; 57 | 55; 55 |

The slow streams completed. The endless ones failed after 35 to 85 s, because each may use 3 s of its wallet's process.

## A wallet's first use

**The ratios above were too low.** The benchmark lists a router's processes every 2 s, so it missed the compilers, which lived for 10 ms. In `evening-peak` nearly every request is its wallet's first on that process.
`perf` counted all processes of three routers for 10 s: 13.3 s in the routers, 4.0 s in the verifiers, 1.4 s in the fork servers, and **9.4 s in short processes.** So a constrained token cost over twice a plain one,
and that run refused 15% of its requests, most while it started.

Sharing compiled grammars among wallets would remove most of that in this workload, and reopen the leak above. So the first use became cheap instead.

| Change | Before | After |
|---|---|---|
| A compiler process serves one request after another, until it holds 64 MiB. | A fork with its page faults and exit, about 6 ms | None |
| One JSON value is compiled from llguidance's JSON form. Its Lark parser builds its own lexer for every grammar, which takes 0.8 ms even for `start: "a"`. | Compiling 2.4 ms; a matcher 1.0 ms | 0.55 ms; 0.12 ms |
| The verifier's heap is on huge pages. | 2.0 ms for an answer of 600 tokens, with cold caches | 1.6 ms |
| A proposal waits for its tick's verdicts, unless the previous ones were late. | Median added latency 123, 126 ms | 70 to 77 ms, against 57 to 60 without a schema |
| Small schemas are not compiled a second time together. The rules around them are checked once for all wallets. | 2.8 ms for one tool | 0.8 ms |
| Text before a call is checked as UTF-8 without the start of a trigger. The matcher is created for the first other run. | 4.3 ms for an answer in text | No matcher |

The JSON form has no `no_forcing`, so it uses llguidance's own byte tokenizer, which is not canonical and therefore forces nothing. Tests compare both shortcuts with the Lark grammar. The last one does not apply to
answers with reasoning or a schema, to Llama 3, or after a `<` or a character that is split between runs.

The first four changes (676d3cc4) ran alternately with f04e40aa on a quiet 32-core machine, with seeds 7102 to 7104: `evening-peak --tls --scale 0.04`, four clusters of three routers side by side, on five cores each.

| Routers' µs per token, with grammar processes | f04e40aa, without its compilers | 676d3cc4 | Its ratio |
|---|---|---|---|
| Native API, plain | 16.8, 14.7, 14.0 | 16.5, 14.0, 14.3 | |
| - with a schema | No end within 150 s; 24.2, 22.6 | 22.7 (invalid), 20.5, 21.1 | **1.38, 1.46, 1.48** |
| - its first token p50, s | 4.9, 1.8 | 1.23, 1.14, 1.13 | |
| Chat Completions, plain | 17.1, 15.9, 14.6 | 15.8, 14.8, 15.3 | |
| - with a tool, and an answer in text | No end within 150 s in any run | 30.9, 30.3, 30.1 | **1.96, 2.05, 1.97** |

That last row led to the last two changes. They were timed only on four cores of a busy machine, at scale 0.03, one kind after another for 15 s each, unchecked and with a late load generator.
Two earlier rounds, at load averages of 80 to 138, delivered as little as a tenth of the tokens and are left out.

| µs per token at b2c3f47e, seeds 7113 to 7115 | Plain | Constrained | Of that, grammar processes | Ratio |
|---|---|---|---|---|
| A schema | 36.6 (disturbed), 16.0, 15.4 | 25.5, 23.3, 23.9 | 6.0, 5.4, 5.6 | 1.46, 1.55 |
| A tool, and an answer in text | 15.9, 17.2, 18.0 | 18.9, 23.2, 25.5 | 2.4, 2.7, 3.0 | 1.19, 1.35, 1.42 |

**So a schema is at about the limit of 1.5, and not clearly under it.** Three quarters of its grammar processes' time is the verifier, and most of that is llguidance. Answers that are calls were not timed.

| Tried | Result |
|---|---|
| A vocabulary of all pairs of bytes, which halves llguidance's work for each token | A third less with warm caches, but only 10% with cold ones. Not kept. |
| One lexer for all wallets, as a bound | 7 to 17% less in the verifier |

## What remains

- A wallet's first use of tools still parses one Lark grammar in the verifier, at its first call or with reasoning. Large tools are also parsed once in the compiler.
- Verdicts that miss their tick still set the added latency's p99, at 165 ms against 117.
- A simulated worker compiles a grammar in its event loop, so a schema that takes long delays that worker's other streams once.
- More than eight isolated wallets share processes, and can then delay each other.
