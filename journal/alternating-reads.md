# Alternating reads instead of a longer tick

## The problem
Half of a router's CPU is one `recv` for each worker and one `send` for each stream in every tick, and the budget for the added latency rose to 125 ms.
[A tick of 80 ms](cheaper-routers.md#a-tick-of-80-ms) saved 12 to 13%, but everything else waits for ticks too: a request's handshake and records, its first token, and the
detection of a silent worker. The first token came 16 to 22 ms later, and neither it nor a stall may get worse.

## Options
| Option | For | Against |
|---|---|---|
| A tick of 90 ms | No new code | By calculation the first token is 45 ms later, and a silent worker is found 15 ms later. |
| That, with each awaited frame read and proposed at once | The earliest first token | A request has about eight such frames. At over 0.1 ms each for a pass of the event loop, and a log write for each first token, that spends the gain. |
| That, with a light second tick in between | The fewest entries | Two kinds of tick, and each timer must choose one. The long tick's reads and writes take 30 ms of the budget. |
| **A tick of 50 ms, which reads each decoding worker only every second time** | Nothing but steady tokens waits longer. Each tick has half of the sockets, so its steps are shorter, and the interval can be 100 ms. | 20 ticks a second instead of 16.7 |

## The rule
A tick skips a worker only if it is the other half's turn, the worker was heard in the previous tick, no deadline of it has passed, and none of its jobs is in its prefill, owes a first
token or is watched. So a frame that misses its tick waits for 50 ms and not for 100, and the failure detector decides on nothing that is unread. A skipped worker's review waits too,
because its unread tokens would lower the sample of its speed.

The ticks of all processes still coincide, whether or not they alternate. A worker that joins a busy process is no longer asked to hold its tokens for the first 30 s: on top of two ticks,
that hold would add 200 ms.

## Results
Commit c10451f2, with Python 3.11 and TLS. Four clusters of three routers ran side by side on an otherwise idle 32-core AMD EPYC virtual machine, and changed cores and seeds in each of three
rounds. The workload is `evening-peak` with answers of nearly equal length and no slow readers, at 37,000 tokens/s for each router, and each window was 16 s. The host was contended in the first round and
became quicker in each, so only the values of one round compare. All runs of this table were valid and had no violation.

| Each row includes those above it | Routers, µs per token | Load generator | Added latency p99, ms | First token p50, ms | Unaffected stall p99, ms |
|---|---|---|---|---|---|
| 0.4.0 | 21.1, 19.4, 15.7 | 20.6, 18.4, 15.1 | 119, 92, 84 | 1,188, 1,107, 1,104 | 267, 252, 247 |
| All other changes, with a tick of 60 ms | 19.8, 17.7, 14.8 | 20.4, 18.3, 15.3 | 123, 88, 82 | 1,196, 1,123, 1,126 | 269, 250, 249 |
| **A tick of 50 ms and alternating reads** | 17.8, 15.5, 13.4 | 19.1, 16.9, 14.8 | 135, 119, 116 | 1,163, 1,097, 1,088 | 254, 251, 251 |
| [Send windows](send-windows.md) | 17.3, 15.1, 12.8 | 15.0, 13.1, 11.2 | 132, 117, 115 | 1,150, 1,080, 1,093 | 254, 251, 250 |

**Alternating reads save 10 to 12%, and the first token is 26 to 38 ms earlier.** With everything, a token costs 0.82, 0.78 and 0.81 of what it did in 0.4.0, against a target of 0.7.
A first pair on a busy machine had shown 21%, but its baseline ran under `perf`.

A plain tick of 100 ms ran a minute later in the last two rounds. It cost the same as alternating reads without windows, 15.3 and 13.2 µs, with a p99 of 152 and 131 ms, a first token 100 to 125 ms later,
and an unaffected stall of 0.30 s. So halving the number of ticks gains little, and the option with a light second tick was not built.

**In a storm the gain is smaller.** Three routers with 30,000 tokens/s each lost a sixth of their workers for 10 s each, on a busy machine, one run after the other:

| | Routers, µs per token | Added latency p99, ms | Storm stall p50 / p99, s (about 240 streams) |
|---|---|---|---|
| 0.5.0, two runs | 26.2, 25.4 | 151, 143 | 0.57 / 1.03, 0.56 / 1.09 |
| f7e4154d, with alternating reads | 24.9 | 149 | 0.52 / 1.03 |
| c10451f2, which also has other changes to handoffs | 22.8 | 140 | 0.51 / 0.98 |

## Eight routers
The target's own comparison: the unchanged `evening-peak` on eight routers at 37,500 tokens/s each, measured from 35 to 60 s. Commits d00e550f and e4e7ab18 ran side by side with Python 3.11 and TLS, each on 16 cores of
one machine, and swapped cores in each round. Each cell has d00e550f first.

| Seed | Server µs per token | Ratio | Added latency p99, ms | First token p50, s | Unaffected stall p50; p99, s | Load generator, µs |
|---|---|---|---|---|---|---|
| 7001, both invalid | 20.7, 23.5 | 0.88 | 675, 846 | 1.92, 2.03 | 0.41, 0.46; 0.73, 0.96 | 16.7, 15.3 |
| 7002 | 13.5, 17.2 | **0.79** | 117, 92 | 1.12, 1.16 | 0.150, 0.110; 0.253, 0.256 | 10.1, 14.1 |
| 7003 | 14.2, 18.8 | **0.75** | 118, 95 | 1.11, 1.13 | 0.150, 0.095; 0.252, 0.257 | 10.6, 15.1 |

**The target of 0.7 is missed.** In the first round the machine's CPUs waited 1,112 s for their host, and both releases broke the rule against silence at least 20 times, and no other. The valid rounds had no violation.

**The median stall of unaffected streams rose by 40 to 55 ms,** while its p99 stayed. A stream's gaps are now 100 ms, and probably one late frame in a whole answer makes the longest 150.

## Near saturation
The same rounds at 70,000 tokens/s for each router. Each cell has the core's use and the added latency's p99.

| Reserve | First round, all invalid | Second | Third |
|---|---|---|---|
| The long tick and the hold, as built | 92%, 678 ms, 2% refused | 90%, 415 ms | 78%, 178 ms |
| Only the long tick | 93%, 5,876 ms, half the tokens, **21 violations** | 90%, 322 ms | 80%, 186 ms |
| Neither | 92%, 676 ms, 16% refused | 96%, 565 ms, invalid | 82%, 163 ms |

- **The collapse is unexplained,** and the kind of its violations was not recorded. A report lists at most 20 for each rule, so they broke at least two rules. The host withheld much of the machine's time in that round. We had meant to drop the hold, and kept it because of that run.
- **The long tick saves only about 8%** on top of alternating reads. It ended below 66%, so in the third round it was on for nearly half of the time, although the usual tick fitted. For such a process it now ends
  below 76%. That change was not timed.
- **The budget of 125 ms holds only up to about 60% of a core.** A shorter interval would not help a busier process, which needs the CPU that the interval saves. [The peak's runs](peak-on-16-routers.md) agree.

## What remains
In milliseconds after the tick, as medians: the workers are read at 4, the entry is proposed at 7, the log is written at 12, and the clients' writes take from 15 to 19. With a tick of 60 ms they
[ended at 29](tick.md#where-a-token-waits). Moving the timers behind the proposal would gain about 2 ms, and so 1% of the CPU. It was not done.

In a profile, writes take 21% of a router and workers' reads about 11%. That is about 5 µs per token, where a native program with a tick of 80 ms needed 3.7 to 4.1. For each token there are 0.27 messages to sockets, 0.14 reads
and 1.0 packets, instead of 0.40, 0.22 and 1.6. Nearly a tenth of the writes are pings. The rest of the router is requests, the journal and the event loop.

## A defect that the shorter tick exposed
The test in which one wallet overloads the ledger requires that over 70% of the other wallets' requests are accepted. It failed with 21 of 30. On six seeds,
release 0.5.0 accepted 39 to 89%, so it had passed by chance: a request was refused after 0.8 s, which is also about how often a saturated ledger frees its window.
A wallet with less than half of the mean number of waiting requests now waits twice as long, and the same seeds accept 88 to 100%.
