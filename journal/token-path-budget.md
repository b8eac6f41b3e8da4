# The token path's budget

## Problem
With TLS, a token cost [0.75 of what it did in 0.2.0](runtime.md), against a target of 0.6, and 0.59 of Dynamo's, against 0.5.
This entry is a second pass over everything but [the request](cpu-per-request.md). **Both targets are still missed, and the
pass's total gain is within the spread of the runs.** Only a longer tick gains much, and it costs latency.

## Result
Commits a2b7f68 (Python 3.11) and 5bc6e81 (Python 3.14) ran the command of [the earlier series](runtime.md#result), each under
its own load generator. Four clusters ran at once on a 32-core AMD EPYC virtual machine, and changed cores in each of three
rounds. All runs were valid, with no violation and no rejection for overload. The host was faster for the second four rows, so
compare rows only within their group.

| | Server µs per token | Against 0.2.0, by round | Added latency p99, ms |
|---|---|---|---|
| TLS, 0.2.0 | 20.3, 20.9, 22.8 | | 99, 101, 113 |
| **TLS** | **15.7, 16.8, 16.7** | **0.77, 0.80, 0.73** | 88, 87, 89 |
| TLS and Chat Completions, 0.2.0 | 21.2, 21.7, 22.6 | | 101, 101, 106 |
| TLS and Chat Completions | 16.3, 16.5, 17.0 | 0.77, 0.76, 0.75 | 89, 89, 90 |
| Plaintext, 0.2.0 | 12.9, 13.4, 13.1 | | 88, 87, 88 |
| Plaintext | 11.6, 12.3, 11.8 | 0.90, 0.92, 0.90 | 79, 80, 79 |
| TLS on Python 3.11 | 15.3, 16.1, 15.2 | | 87, 87, 85 |
| TLS with a tick of 90 ms | 12.1, 12.5, 12.0 | | 116, 117, 116 |

- **Dynamo.** `benchmarks.peers.cpu_per_token` gave 41.7, 37.1 and 45.8 µs against 71.8, 70.5 and 75.6, which is 0.58, 0.53 and
  0.61. Other clusters ran on the other cores. The ledger took 6.7 to 8.4 µs: its three nodes need about a quarter of a core even when idle.
- **Fixed cost.** A process used 0.15 core at 6,100 tokens/s. With the TLS row, that extrapolates to 0.06 or 0.07 core. An idle one uses 0.03.
- **Low load.** At 220 tokens/s a process has no tick. The added latency is 2 ms at p50 and 5 ms at p99, for under 0.3 core.

## Budget
Timer samples of the event loop's thread, each with its Python stack and its library, at 36,300 tokens/s per process. That run
took 17.5 µs with the sampling. The samples cover 24 of its 30 measured seconds.

| µs per token | Total | Kernel | OpenSSL | Compiled loops | Interpreter, libc and other libraries |
|---|---|---|---|---|---|
| Writes to clients and workers | 5.11 | **3.73** | **0.94** | 0.13 | 0.32 |
| Reads from workers | 2.70 | **1.52** | **0.75** | 0.16 | 0.26 |
| The four stages, on all three members | 1.33 | | | 0.63 | 0.70 |
| Requests: accept, handshake, close | 1.59 | 0.17 | 0.67 | 0.01 | 0.74 |
| Requests: everything else | 2.85 | 0.03 | 0.02 | 0.09 | 2.72 |
| Journal: appends and acknowledgements | 0.61 | 0.01 | | | 0.60 |
| Links: frames and their dispatch | 0.61 | 0.08 | 0.05 | | 0.48 |
| Event loop, with the links' reads | 0.59 | 0.18 | 0.06 | | 0.35 |
| Timers, pings, gossip | 0.57 | 0.02 | | 0.01 | 0.54 |
| Handoffs, spare connections | 0.30 | 0.01 | 0.01 | | 0.27 |
| Log, archive and other threads | 0.44 | | | | |
| The ledger's process | 0.5 | | | | |
| **Sum** | **17.2** | | | | |

The bold cells are the floor at this tick, 6.9 µs. A ratio of 0.6 would leave about 6 µs above it, and requests take 4.4 of those.

A larger cluster pays more for the journal, the links and the loop. With seven routers at 18,500 tokens/s each, on a busy
machine, those three rows took 5.1 µs of 23. A storm adds relayed runs and standbys, of which no function exceeded 2%.

## Each change by itself

| Change | Gain | Method |
|---|---|---|
| Kernels prefetch a batch's rows and vocabulary entries (199a0ec) | Decoding takes 0.10 to 0.20 µs per token instead of 0.27 to 0.31 | 900 streams after a pass over 64 MB, three alternating runs |
| An open segment's archive is written in parts of 256 KiB (752904e) | With the row above, 17.4 to 16.7 µs | One simultaneous pair |
| Streams are reviewed once per period (410bc18) | None measured: 16.2 µs before, and 17.0 with the [long tick](tick.md) too. The profile had 0.4% there. | One simultaneous pair |
| Four open segments last 60 s instead of 30 (f405cb4). A sealed one costs an entry in every tick until its last stream ends. | 20.1 to 19.6 µs | Eight routers, one pair, through the setting |
| That, followers that apply between ticks (dfe2fad), and extra proposals only for segments that may end a stall (d859f80) | 30 log writes a second instead of 36, and the median one ends 18 ms after the tick instead of 23. CPU and p99 stayed at 21.7 µs and 87 ms. | Eight routers in a storm, one pair |

Equal builds differ by up to 7% between rounds, so no single pair above proves a gain in CPU.

## Tried without a gain

| Option | Result |
|---|---|
| Prefetching only into the second cache level | 0.25 to 0.34 µs per decoded token, as without it |
| OpenSSL's read-ahead; keeping its buffers; CUBIC | A cold read stayed at 8.4 to 9.0 µs, and a write at 15.0 to 15.2 |
| ChaCha20, whose state is smaller | 9.9 and 15.9 µs |
| `malloc` without fast bins | libc's share stayed at 1.2 to 1.4 µs, in six routers of one run |
| `TCP_QUICKACK` off before each read | 1.3 packets to a worker per read instead of 1.8 to 2.1, but no less CPU on loopback. It may pay where packets are scarce. |

## Not built
- **Decoding and rendering all segments in one call.** The calls' overhead is 1.9% with seven routers. An `END` must follow its
  tokens, and a settlement frees them, so a batch would end every few entries. We estimate a gain under 1%.
- **Peer links in the connection table.** Their TLS already runs in aiofastnet's native code. The Python frames around it
  take about 1%, and the rest is the kernel, OpenSSL and the messages' own handling.

## Wrong guesses
- **That a later change had cost 10%.** The profile shows no such function. One cause is that workers no longer hold tokens: a
  cold read of two records took 9.0 µs, and of one 6.3. By calculation that is 3 to 4% of a token.
- **That a shorter path to the log write would lower the latency.** The p99 did not move, and neither did the
  start of the clients' writes. [The tick](tick.md#where-a-token-waits) is two thirds of the p99.
