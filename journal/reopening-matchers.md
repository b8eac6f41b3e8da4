# Reopening matchers after a takeover

## Problem

A new leader needs a matcher for every stream with a grammar, and so does a replaced verifier. A grammar of 40 tools takes about 0.1 s to compile, and all openings were in one request.
So [220 streams never continued](bugs/apps-9-takeover-recompiles-every-grammar.md), and the streams that the leader already had waited too.

## What we changed

| Change | Why |
|---|---|
| A process times out only while its status does not change. | The status names the running matcher, so it already showed progress. This alone ends the endless repetition. |
| A process gets as many bytes of unanswered openings as it has lately handled in 0.1 s, between 64 KiB and 1 MiB. | Other streams' runs pass between them. A fixed bound would need hundreds of round trips for grammars that cost nothing to open. |
| A stream that waits for its opening counts as awaiting a verdict. Its runs are dropped, and requested again. | No worker is blamed, and the router needs no buffer. |
| Reasoning is checked as UTF-8 without the end marker. | It needs no compiled grammar, like free text. |
| A reopened matcher has only the tools that its answer names. If it refuses a run, the full grammar replays the answer. | Its language is a subset, so it cannot accept too much. |
| Grammars have no `title`, `description` or `$comment`. | Requests that differ only in those share a compiled grammar. |

We rejected compiling on the followers in advance, which would triple the cost of every stream for a rare event. Sharing grammars among wallets would [reveal their schemas](structured-output.md#what-llguidance-enforces-wrongly).

## Results

Three routers, the workers and the clients shared three cores of a busy machine. Each row is one run, and none had a handoff. A property's name differs in each request, except in the row of 600 wallets.
The figures for 0.6.0 are the tester's, on other cores.

| Streams at the leader's crash | Stall on 0.6.0 | Median, s | Longest, s |
|---|---|---|---|
| 220 with 40 tools, reasoning | No end | 0.3 | 0.4 |
| The same, with a drain | 22 s | 0.1 | 0.2 |
| 600 wallets with 25 tools, reasoning | Median 5.3 and 5.8 s | 0.6 | 0.8 |
| 940 wallets with different schemas, inside a string | Not run | 1.5 | 2.2 |
| 220 with 40 tools, inside a call, without the reduction to named tools | Not run | 7.0 | 14.9 |
| The same, with it | | 0.7 | 1.0 |

We first thought that the lazy reasoning and the bounded openings were enough, because the tester's scenarios passed. Their workers write only reasoning. The fifth row showed that bounding the work does not reduce it.
The other changes were not timed separately.

## What remains

A format's schema, and the optional calls of `llama3`, are compiled whole. Streams with such grammars continue one after another, each after its compilation.
