# The boundary of the kernels, and the ACKs of reads

## The problem
A token cost 0.75 to 0.79 of what it did in 0.4.0, against a target of 0.7 and a goal of 0.5. These changes bring it to [about 0.72](#against-040).

## Method
Three TLS routers ran `evening-peak` at 35,000 tokens/s each, on Python 3.11 and OpenSSL 3.0, on a busy AMD EPYC virtual machine. The sampler of `benchmarks.cpu_budget` also recorded the
library or system call of each sample. The routers of one cluster ran the old and the new code, and swapped in a second run. Samples were scaled so that the kernel's `send` to clients and workers, which
no change touched, is 17 points. A router is then about 100 points. One function's figure repeats within about 0.1 to 0.3 points, but the total only within 2.

## Where the time went
| Before these changes | Points | µs per token at 16 in all | Least that this design needs, estimated |
|---|---|---|---|
| The kernel's `send`, half of it the receiver's TCP on loopback | 17 | 2.7 | The same: one write for each stream in 100 ms |
| The kernel's `recvmsg`, of which 4.2 points send the ACK; `epoll_wait` | 7.3; 1.5 | 1.4 | About 1.1 |
| OpenSSL's records, with their `malloc` | 10 | 1.6 | 0.7, with warm caches |
| Handshakes | 6 | 1.0 | 0.4, with warm caches |
| Compiled loops | 5 | 0.8 | |
| The interpreter and its extensions, in over 1,000 functions | 44 | 7.0 | |
| The writer threads, and other system calls | 9 | 1.5 | |

The first four rows alone are 0.3 of 0.4.0's whole cost.

## Changes
| Change | Functions' points before | After |
|---|---|---|
| Kernels take and return `bytearray`, `bytes` and lists. Numba boxes each returned array through a Python function, and the callers then sliced and copied it. Splitting runs is no longer a call of its own. | 1.8 in the removed glue | 0.1. The total fell by 3.2. |
| A tick sends its pings before it reads, so each carries the ACK that `recvmsg` would send in a packet of its own. | `recvmsg` 8.0 | 6.2 |
| A kernel selects the due pings and computes their windows. | 0.9 | 0.55 |
| Workers' sockets are edge-triggered. A level-triggered one was examined again a tick after its read, with cold caches. | 1.5 | 1.2 and 0.95 in two runs |
| Candidates for warm standbys are filtered and ranked by their rows, instead of by visiting every stream. | 0.65, and 2.3 in a storm | 0.05, and 0.4 |
| Rebalancing sorts the workers only if one is to move. | 0.2 | 0.03 |
| TLS sessions read ahead, so the 2.5 records of a worker's read share one buffer. | Reads in OpenSSL and libc 11.2 | 10.8 |
| A handshake that directly follows its poll needs no `getsockopt`, and messages within 2 ms share one reading of the CPU clock. | | Within the noise |

The second to sixth changes and the last were timed together too: 17.6 to 18.0 µs per token became 16.4 to 16.8, on three routers each.

## Against 0.4.0
The command of [the manual](../docs/performance.md#cpu-and-latency), with both commits side by side on a quiet 32-core AMD EPYC virtual machine, on Python 3.11. They swapped cores in each round. All runs were valid and had
no violation. Each cell has the new code first. It lacks the read-ahead, and includes prices and cache-aware placement.

| Seed | Server µs per token | Ratio | Added latency p99, ms | First token p50; p99, s | Unaffected stall p50; p99, s |
|---|---|---|---|---|---|
| 7101 | 16.3, 22.0 | **0.74** | 128, 132 | 1.15, 1.21; 2.41, 2.71 | 0.152, 0.141; 0.251, 0.286 |
| 7102 | 14.6, 20.2 | **0.72** | 120, 100 | 1.12, 1.17; 2.36, 2.62 | 0.152, 0.116; 0.249, 0.259 |
| 7103 | 14.2, 19.9 | **0.71** | 120, 103 | 1.15, 1.20; 2.43, 2.74 | 0.151, 0.127; 0.250, 0.263 |

**Both targets are missed.** `storm-with-router-crash` on 16 routers ran as in [the earlier series](cheaper-routers.md#the-storm-on-16-routers), at commit 5a08259b, which has all changes and features. All six runs were valid and had no violation.

| Seed | Server µs per token | Ratio, against a target of 0.75 | Added latency p99, ms | First token p99, s | Storm stall p99, s | Unaffected stall p50; p99, s |
|---|---|---|---|---|---|---|
| 5101 | 20.1, 25.5 | **0.79** | 122, 118 | 2.86, 2.64 | 0.96, 0.98 | 0.204, 0.194; **0.473**, 0.275 |
| 5102 | 18.8, 25.8 | **0.73** | 120, 118 | 2.87, 2.65 | 0.81, 0.98 | 0.204, 0.196; 0.258, 0.288 |
| 5103 | 18.6, 23.5 | **0.79** | 120, 106 | 2.87, 2.72 | 0.79, 1.00 | 0.204, 0.193; 0.295, 0.335 |

The earlier series had 0.75 and 0.82 on another machine, so these runs do not prove a gain in the storm. Its first token was as slow at p99. The 0.473 s was not investigated.

Prices, tools and cache-aware placement add about 0.5 points to a plain stream in functions of their own, and none over 0.1. In one profiled run each, Chat Completions had 97 points and the native API 96.

## Tried without a gain
| Attempt | Result |
|---|---|
| The code of the interpreter, OpenSSL, libc and the extensions on huge pages | The interpreter's time against the sockets' was 1.15, 1.16 and 1.30 with them, and 1.14, 1.30 and 1.28 without. |
| mimalloc for `malloc`; OpenSSL keeps its buffers | 1.9 and 1.5 points in the total, which is within its noise. The affected functions gained about 1 and 0.4. The first needs a preloaded library, and the second 60 MB. |
| Calling a kernel's entry point without Numba's dispatcher | 1.2 µs a call, or an estimated 0.5 points. Not kept: a wrong array would then corrupt memory instead of raising an error. |

## Packets
Counted by `ss` over 10 s on the three calm routers, per process and second, both directions together:

| Connections | Packets |
|---|---|
| 470 workers | 19,300: 11,600 reports, 1,000 frames to them, and the rest ACKs |
| A client | 20 |
| 470 spare connections | 72 |
| Inbound peer links | 290 |

**A wrong guess:** that spare connections cause [3,000 packets a second for each machine](peak-on-16-routers.md#what-limited-it). They cause about 300, and 70 workers that have moved to another machine would explain the rest.
So a machine's packets follow the clients and workers that leave it, at 20 and 41 each, and not its peers or spares. Nothing was changed there.

## What stands in the way
- **No large part can be removed.** After the system calls and OpenSSL, no function has 1 point. Half of 0.4.0 would need the interpreter's 40 points to fall to about 10.
- **OpenSSL waits for memory.** In a C program with 500 sessions, a write took 3.9 µs with cold caches and 1.4 with warm ones, and a read of two records 5.0 and 2.4. OpenSSL 3.6 took 2.7 and 0.8, and 3.9 and 1.5.
  That difference is about 6 points. No public function returns the addresses of a session's cipher state, and prefetching it by private offsets gained nothing: a cold write still took 1.9 to 2.3 µs more than a warm one, against 1.5 to 2.3.
- **Each read sends an ACK,** which is still about 3 points. Linux sends it from `recvmsg` once two small segments have arrived. Leaving it to the timer would only move its cost to the sender's core on loopback.
- **A peer's frame costs about 0.3 ms at its two ends,** which is 8 points among three routers. In the simulator, 64 processes send 120 further frames a second to non-neighbors, nearly all for clients that resumed on
  another process. A process has no URL to which they could be redirected.
- **A spare's renewal costs about 250 µs,** or 1.5 points with the other urgent input, because a `hello` on that socket must be read at once. The interval cannot grow much: proxies close idle tunnels, ours after 30 s.
- **The latency budget is spent.** The p99 is 120 ms of 125, so neither the reads nor the writes can become rarer.

## With all features, alternately
e8db369c against 0.4.0, alternately on a quiet 32-core machine with Python 3.11 and TLS: `evening-peak` at scale 0.13 on eight routers, `--duration 55 --warmup 33`, seeds 6101 to 6103. No run had a violation.
The third run of 0.4.0 was invalid, and the host was contended during that pair.

| | e8db369c | 0.4.0 |
|---|---|---|
| Server µs per token | 13.3, 12.9, 16.6 | 20.7, 18.5, 21.7 |
| Added latency p99, ms | 117, 116, 124 | 102, 92, 263 |
| Unaffected stall p50 / p99, s | 0.15 / 0.25, 0.15 / 0.25, 0.20 / 0.27 | 0.12 / 0.26, 0.11 / 0.26, 0.19 / 0.42 |

The ratios are 0.64, 0.70 and 0.76. Side by side, where both releases compete for the machine, an earlier commit had 0.71 to 0.74.
