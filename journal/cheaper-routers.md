# Cheaper routers after 0.4.0

The goal is half of 0.4.0's CPU per token, without longer stalls or later first tokens. **These first steps do not approach it.** The two options
that gain much each break that condition, so neither is the default.

## Method
Three or four clusters ran side by side on separate cores of an otherwise idle 32-core AMD EPYC virtual machine, with TLS and Python 3.11, and changed
cores between rounds. Each table is from another machine, and only its own values of one round compare. No run had a violation. Unless noted, the workload is
`evening-peak` as in [the manual](../docs/performance.md#cpu-and-latency).

## The cost of 0.5.0's fixes
| Four runs in two rounds | Routers, µs per token | SQLite ledger | Added latency p99, ms | First token p50; p99, s |
|---|---|---|---|---|
| e4e7ab18 | 18.42, 18.66, 18.62, 18.22 | 0.68 to 0.71 | 94 to 98 | 1.13; 2.56 to 2.62 |
| 50017d2e | 18.71, 18.63, 18.50, 18.99 | 1.28 to 1.32 | 97 to 100 | 1.13 to 1.16; 2.61 to 2.65 |

The routers' 1% is within the noise. The ledger's cost has nearly doubled, presumably through its mirror, which was not timed by itself.

## Two regressions
Each row includes those above it.

| Three rounds | Routers, µs per token | Added latency p99, ms | First token p50, s | p99 |
|---|---|---|---|---|
| 33d2e876 | 19.77, 17.15, 17.48 | 116, 92, 91 | 1.166, 1.128, 1.123 | 2.58, 2.59, 2.59 |
| `is_long_request` skips token ids | 18.78, 17.71, 17.38 | 95, 100, 91 | 1.145, 1.137, 1.134 | 2.64, 2.62, 2.62 |
| No polling for renewals, and [repeated probes](delayed-acks.md) | 18.92, 17.24, 17.25 | 96, 95, 92 | 1.145, 1.128, 1.144 | 2.61, 2.60, 2.60 |
| A tick of 80 ms, not adopted | 16.61, 15.05, 15.16 | 115, 112, 112 | 1.167, 1.147, 1.160 | 2.67, 2.65, 2.62 |

**`is_long_request`** built an integer for each token id of a prompt, at the leader and again at the worker's process. It now decodes only the
messages. A prototype without the check had saved 2%; here the change is -5, +3 and -1%, which is noise. A prompt of text is still checked in both processes.

**Renewals of workers' credentials** are not in the ledger, so each process polled three random peers four times a second. Now the gossip carries a digest of the
sender's renewals, and a receiver with another digest pulls from that sender. An announcement would be simpler, but a process that is down or cut off would miss it for good.
Among 24 idle processes, each took 35.6 and 35.2 ms of CPU per second instead of 39.6 and 39.3, and held about 40 sockets instead of 50.

## A tick of 80 ms
It saves 12 to 13% in every round, and the added latency stays under 125 ms. But the median first token is 16 to 22 ms later, and the p99 stall of unaffected streams
rises from 0.252 to 0.256 s to 0.259 to 0.260 s. It was not run under faults. `max_flush_interval_seconds = 0.08` selects it. As a default it needs a first token that waits for fewer
ticks, and a review of the 75 ms for which [entries stand in for heartbeats](cells.md#other-traffic-that-went). Workers that send in phase were not built.

## Two followers for each process
`storm-with-router-crash` on six routers, with `--scale 0.06 --duration 82` and seeds 2212 and 2213. The killed router had about 590 streams, and the storm hit about 130.

| `MAX_OPEN_SEGMENTS` | Routers, µs per token | Killed router's streams: stall p50, s | p99 | Storm stall p99, s | Added latency p99, ms | First token p50, s |
|---|---|---|---|---|---|---|
| **4, kept** | 25.8, 26.5 | 0.77, 0.84 | 1.13, 1.15 | 1.01, 0.94 | 140, 158 | 1.23, 1.25 |
| 2 | 24.3, 25.3 | 0.93, 1.01 | 1.14, 1.19 | 0.96, 1.16 | 137, 155 | 1.21, 1.24 |
| 1 | 23.5, 24.4 | 0.96, 1.02 | 1.12, 1.18 | 1.02, 1.04 | 147, 147 | 1.21, 1.25 |

One segment saves 8 to 9%, but the median stall after the kill is 0.17 to 0.19 s longer, probably because one survivor takes over everything. These are only two runs each. They agree with
[the earlier three clusters](cells.md), and not with a prototype's single pair, which had a p99 of 0.76 s against 1.0. Two followers need a faster takeover first, which [followed](two-followers.md).

## The storm on 16 routers
`storm-with-router-crash` with TLS on 16 routers of one process, at `--scale 0.18 --duration 82`, alternately on a quiet 32-core machine. The seeds were 5101 to 5103.
No run had a violation. The third run of 0.4.0 was invalid, and only its CPU time is given.

| | 0.4.0 (e4e7ab18) | 1462663f |
|---|---|---|
| µs per token | 27.9; 23.9; 27.2 | 21.0; 19.7; 19.4 |
| Added latency p99, ms | 137; 120 | 124; 121; 121 |
| The killed router's streams, stall p50 / p99, s | 0.70 / 0.90; 0.53 / 0.83 | 0.84 / **1.30**; 0.58 / 0.76; 0.70 / 0.88 |
| Storm stall p99, s | 0.98; 1.02 | **1.17**; 0.97; 0.82 |
| First token p99, s | 2.63 to 2.69 | **2.80 to 2.92** |
| Mean answer, s | 16.2 | **16.9** |

So the two valid pairs cost 0.75 and 0.82 of 0.4.0. The slower first tokens and answers probably come from the [retuned placement](placement-retuning.md), which that commit also has.
