# The timings of release 0.6.0

The release's figures came from several development versions, and some from two versions that shared a machine. This series times 1b2bf8da against 0.4.0 (e4e7ab18) and
against the first working version (d9eabf9b), alternately, with the new seeds 6101 to 6103. Later commits change the digest of OpenAI calls and the scorer's threads, which these workloads do not use.
Every run is listed, and none was repeated. All used Python 3.11 and the SQLite ledger. Each version ran its own load generator, on identical workload files.

## Against 0.4.0
The commands are in [the manual](../docs/performance.md#cpu-and-latency), with most figures. They ran on a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host.
In each round, 0.4.0 ran both workloads, and then 0.6.0 did. All twelve runs were valid, without a violation, an interruption, an unplanned exit or a rejection for overload.

**The host was not quiet throughout.** It reported how long the virtual CPUs waited for its own, summed over both workloads of a version:

| Seed | 0.6.0, s | 0.4.0, s |
|---|---|---|
| 6101 | 2 | 2 |
| 6102 | 41 | 1 |
| 6103 | **284** | 34 |

So only the first round is undisturbed, and the third favors 0.4.0. The sums do not say which workload waited. Each cell below has 0.6.0 first.

| `evening-peak` | Ratio of CPU per token | Tokens/s, thousands | Added latency p50, ms | `wifi` stall p99, s (82 to 106 streams) |
|---|---|---|---|---|
| 6101 | **0.66** | 303, 303 | 59, 54 | 0.87, 0.91 |
| 6102 | **0.74** | 298, 298 | 61, 51 | 1.10, 0.80 |
| 6103 | **0.94** | 289, 296 | 73, 53 | 0.75, 0.72 |

The target is 0.7 at an added latency of at most 125 ms at p99. **One round of three meets it.** The ratio of the medians is 0.67, but the median of the ratios is 0.74, and 0.4.0's own runs differ by 11%.
These runs therefore do not show that the target is met.

| `storm-with-router-crash` | Ratio of CPU per token | Tokens/s, thousands | Added latency p50, ms | Longest storm stall, s | Streams: storm; killed router |
|---|---|---|---|---|---|
| 6101 | **0.79** | 402, 407 | 63, 56 | 1.34, 0.97 | 418, 397; 677, 662 |
| 6102 | **0.81** | 400, 406 | 65, 55 | 1.19, 1.04 | 436, 385; 691, 688 |
| 6103 | **0.85** | 399, 404 | 72, 57 | 2.91, 1.27 | 430, 387; 683, 673 |

The target is 0.75 at no more than 150 ms. **No round meets it,** not even the undisturbed one. The latency is within its limit in two rounds.

The storm's other figures were these:

| | 0.6.0 | 0.4.0 |
|---|---|---|
| **Server µs per token** | **19.9, 19.9, 22.3** | 25.1, 24.6, 26.1 |
| Added latency p99, ms | 121, 142, 165 | 122, 110, 114 |
| First token p50; p99, s | 1.22, 1.23, 1.25; 2.78, 2.86, 3.03 | 1.22, 1.22, 1.23; 2.58, 2.69, 2.73 |
| Storm stall p50; p99, s | 0.38, 0.37, 0.39; 0.83, 1.00, 0.87 | 0.47, 0.42, 0.42; 0.88, 0.82, 1.02 |
| The killed router's streams, stall p50; p99, s | 0.78, 0.99, 0.73; 0.95, 1.16, 0.93 | 0.47, 0.56, 0.45; 0.87, 0.84, 0.85 |
| Unaffected stall p99, s | 0.26, 0.56, 0.33 | 0.32, 0.26, 0.28 |
| Mean stream duration, s | 16.9, 17.0, 17.0 | 16.2, 16.2, 16.3 |

Three figures of the storm are worse than 0.4.0's in every round, and their causes were not traced:
- The killed router's streams stall for 0.73 to 0.99 s in the median, against 0.45 to 0.56 s. Their p99 is 9 to 38% longer.
- A stream lasts 4 to 5% longer.
- The first token is 0.2 to 0.3 s later at p99.

The median stall of the streams that lose their worker is shorter in every round. Its p99 is shorter in two.

## Against the first working version
That version has no TLS, no pinning, no compiled kernels, and a load generator in Python. Both versions ran [the manual's command](../docs/performance.md#against-the-first-working-version) on six cores, which
the routers shared with their load and with other work. The machine's load average was 12 to 47 on 32 cores. **Three of the six runs are invalid, and no pair is valid on both sides.**
A late load generator lengthens the stalls and the latency of its run. No run had a violation, an interruption or a rejection for overload.

| Seed | Version | Load late, % of the time (limit 2) | Server µs per token | Storm stall p50; p99, s (streams) | Unaffected stall p99, s | Added latency p99, ms | First token p50; p99, s |
|---|---|---|---|---|---|---|---|
| 6101 | First | **54.7** | 31.4 | 1.33; 6.80 (58) | 1.39 | 211 | 1.07; 5.89 |
| 6101 | 0.6.0 | 0.0 | 18.4 | 0.31; 0.73 (61) | 0.25 | 110 | 1.07; 2.83 |
| 6102 | First | **9.5** | 38.1 | 1.33; 8.12 (61) | 1.42 | 143 | 0.94; 6.80 |
| 6102 | 0.6.0 | 0.0 | 20.7 | 0.31; 0.70 (66) | 0.26 | 110 | 1.08; 2.88 |
| 6103 | First | 0.2 | 36.4 | 1.46; 6.12 (57) | 1.44 | 76 | 0.90; 5.87 |
| 6103 | 0.6.0 | **4.1** | 26.2 | 0.35; 0.82 (53) | 0.44 | 224 | 1.22; 3.34 |

The ratios of CPU per token are 0.59, 0.54 and 0.72. With so few streams, a run's p99 in the storm is its maximum. All runs together have a p50 and p99 of 0.33 and 0.73 s over 180 streams, against 1.33 and 6.80 s over 176.
The first version's valid run stalls about as long as its invalid ones, so the late load does not explain that difference.

The gains have costs. In the valid runs, 0.6.0 adds more latency, and its median first token is later. It discards 8 to 10% of the workers' time against 0.4%, and makes 0.7 to 3.3 false handoffs per 1,000 streams against 0.3 to 0.5.
Its largest router process has 191 MB against 128, and its ledger 215 MB against 56. Its routers use a fifth of the disk.

## The figures that these replace
In [the earlier series](kernel-boundary.md#against-040), `evening-peak` ran side by side, with each version on half of the machine: 16.3, 14.6 and 14.2 µs per token against 22.0, 20.2 and 19.9, or 0.71 to 0.74.
The storm ran alternately: 20.1, 18.8 and 18.6 µs against 25.5, 25.8 and 23.5, or 0.73 to 0.79. That entry has their latencies and stalls, except these:

| The storm, seeds 5101 to 5103 | 0.6.0 | 0.4.0 |
|---|---|---|
| First token p50, s | 1.22 to 1.23 | 1.22 to 1.23 |
| The killed router's streams, stall p99, s | 0.89, 0.87, 0.86 | 0.86, 0.96, 0.82 |

Side by side, both versions suffer the same disturbance, and the ratios of that series span 0.03. Those of this one span 0.28. A ratio so close to its target needs that method or more rounds.

## The last changes by themselves
Did the killed router's longer stalls come with the [takeover by headroom](many-processes.md)? The same storm and seeds ran alternately at f04e40aa and 03ad260b, on an undisturbed host.
All six runs were valid, without a violation. Each cell has the three seeds.

| | f04e40aa | 03ad260b |
|---|---|---|
| Server µs per token | 21.0, 20.0, 19.1 | 19.7, 19.2, 18.9 |
| The killed router's streams, p50, s | 0.78, 0.62, 0.57 | 0.79, 0.73, **0.96** |
| Their p99, s | 1.21, 0.87, 0.90 | 1.21, 0.94, **1.25** |
| Storm stall p99, s | 0.94, 0.76, 0.81 | 0.81, 0.76, 1.13 |
| Unaffected stall p99, s | 0.50, 0.28, 0.36 | 0.45, 0.46, 0.47 |

A token costs 1 to 6% less. **The killed router's streams stall longer with two seeds, and shorter with none.** The new election is the first suspect, because its gain was only simulated, and only with a slow follower.
These runs do not isolate it. The next step is to time this storm with only that change reverted.
