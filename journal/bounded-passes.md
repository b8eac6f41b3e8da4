# Every pass is bounded, and waiting costs nothing

**The problem.** Two collapses of 0.6.0 came from loops over all streams or all searches, each in one pass of the event loop. One was caused by
[streams without a reader](bugs/saturation-1-unread-streams-cause-refusals.md), and the other by a [short outage of the workers' network](bugs/saturation-5-short-worker-outage-cascades.md).

## The design

- **A waiting stream says when it is due.** One without a reader is due for its next `UNREAD` or its end, and one that awaits the ledger never. A handoff
  is due at its next timeout, and in every tick only while a candidate has accepted. After a takeover, every detached stream used to be visited in every tick.
- **`PassBudget`** gives one kind of work 10 ms of a pass, and schedules the rest for the next. Stream checks and searches each have one, so neither starves the other.
  Each finishes its queue before it starts again, so the last in rank are not starved either.
- **A drain** moves enough clients and workers in each tick to finish in 12 s.

| Loop over all | Now |
|---|---|
| Periodic checks, handoff deadlines, searches | Only those that are due, within a budget |
| Streams, after a stall | Gone: [deadlines are in running time](postponed-deadlines.md) |
| Streams, after a pause | Only those that may take tokens. It must precede the next token, so it has [no budget](bugs/saturation-6-takeover-at-eight-times-the-peak.md). |
| Streams of a takeover | [Each with its first message](takeover-latency.md), and the others within a budget |
| Streams of a reset link or of a revocation | Still in one pass |
| Streams that may need a standby | Still in one pass, but with no work for a paused one beyond a test |

## Measurements

Three routers of one process and one core each, with TLS, on a machine that other work shared. Density 1 is the peak's 940 streams for each process.
The new code also has the other fixes of the time. Each row is one run, unless it has several numbers.

| Run | 0.6.0 | Now |
|---|---|---|
| Density 1, routers' µs per token, alternately | 10.5, 10.6, 10.6 | 9.9, 9.8, 9.1 |
| Density 1.25 beside 7,800 streams without a reader on each process: refused | 35% | 0% |
| The same: stalls of an event loop by its own code in 20 s | 92 | 1 |
| A drain of 5,250 streams: seconds, and clients that moved before the takeover | 25.6, about 1,500 | 18.2, about 5,200 |

An outage of the workers' network for 2 s, at half speed and density 0.75:

| Code | Late keepalives | Longest stall of a loop | Stall p99 | Refused |
|---|---|---|---|---|
| 0.6.0 | 1,489 | 2.11 s | 9.6 s | 64% |
| Budgets and deadlines | 0 | 0.34 s | 4.8 s | 32% |
| Also a doubling backoff, and no offers for 1 s after a long silence | 0 | 0.32 s | 4.7 s | 23% |
| The same without that second (chosen) | 0, 0 | 0.19, 0.33 s | 4.4, 4.5 s | 12, 14% |

The machine's other load fell between these runs, so the differences between the last three rows are uncertain.

## Wrong guesses and rejected options

- **The short run of unread streams passed, but a long one did not.** Finished jobs [kept reporting](bugs/saturation-1-unread-streams-cause-refusals.md), and they accumulate for 300 s.
- **Checking a search every 0.3 s** instead of at its exact timeouts added up to an interruption after 15.06 s, beyond the promised 15 s.
- **A budget of steps** would be the same in the simulator, but a step costs twice as much on a slow machine, where the bound matters most.
- **A share of the CPU**, as replays have, would slow the handoffs of a storm while the CPU is free. Neither was run.
