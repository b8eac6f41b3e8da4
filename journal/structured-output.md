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

