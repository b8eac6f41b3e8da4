# What the fixes since 0.6.0 cost for each token

The target was no more CPU time per token than 0.6.0, and the goal 0.8 of it. **Both are missed: a router takes about 2% more when calm, and 1 to 6% more in a storm.** Nothing was changed.

## Method
Three TLS routers had one core each of a shared Intel Xeon virtual machine, with Python 3.11. One ran 1cd6408a and two ran d54c403b, in one cluster, and the new one changed its position. Each figure is a process's CPU time over
20 s, with the sampler of `benchmarks.cpu_budget`. No checker ran. The load had only one core, so a router had 16,000 to 20,000 tokens/s instead of the peak's 37,500. Three further calm runs are left out: their
load generator fell behind, which both releases took for a storm. The new router had 0.98, 1.03 and 0.82 of the others' cost there.

Such a cluster has version 2 and the old ledger, so **the figures lack whatever needs version 3, and the ledger's own cost.** They include 0.3% for padding the old routers' gossip.

| µs per token | New | The two old routers | Ratio |
|---|---|---|---|
| `evening-peak`, with 118d3b24 under `perf` | 14.09 | 13.79, 13.86 | 1.02 |
| `evening-peak` | 18.38 | 17.96, 18.21 | 1.02 |
| | 15.28 | 14.92, 15.01 | 1.02 |
| The storm of `storm-with-router-crash`, without the crash, with 118d3b24 on two routers | 18.95, 18.57 | 19.85 | 0.95 |
| The same with 1cd6408a | 22.26 | 21.79, 20.90 | 1.04 |
| | 22.43 | 21.52, 20.90 | 1.06 |
| | 19.73 | 19.16, 19.93 | 1.01 |

The largest additions are the request's deadline with its `asyncio.timeout`, 0.4%, and `TokenWait`, 0.3%.

## Where the time goes
| Percent of the event loop, at 118d3b24 | Calm | Storm |
|---|---|---|
| Writing to clients and workers | 19 | 17 |
| Polling and reading workers | 13 | 11 |
| Handshakes, and reading requests | 7 | 6 |
| Applying entries on three members | 7 | 7 |
| A request's handler, with placement | 7 | 7 |
| The event loop itself, with the reads of peers' links | 5 | 6 |
| Periodic stream checks and standbys | 1 | 4 |
| Sending peers' frames, of which Python's `SSLObject` is 0.7 | 2 | 2 |

By library, the interpreter has 44%, the kernel 22, OpenSSL 15, compiled loops 6 and libc 6. After the system calls and OpenSSL no function has 1.5%, as [before](kernel-boundary.md#what-stands-in-the-way).

## Not built
| Option | Why |
|---|---|
| aiofastnet's own TLS engine for outbound links | It saves a part of 0.8%, and [needs a temporary file](bugs/release-1-unwritable-shared-memory.md) for each handshake. |
| Encoding pings in a kernel | An estimated 0.7%, for a second encoder of that frame. |
| [Session tickets](returning-connections.md#tried-and-rejected) | They cost more than they save. |

**A failed method:** both releases as whole clusters at once, with two routers on each core. Both refused most requests, and their load generators were seconds late.
