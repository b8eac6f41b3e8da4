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

## Whole clusters
34412c7b, with the ledger's arbitration, the inquiries, the shared limits and the fixes for backlogs, ran alternately with d54c403b on an otherwise idle machine of 32 cores. [The manual](../docs/performance.md#cpu-and-latency) has the command and the table.
All six runs were valid. CPU per token was 1.01, 1.04 and 1.00 of 0.6.0's. Other tenants delayed the third run of 0.7.0, which had 2.58 false handoffs per 1,000 streams against 1.66; the other two had 1.70 and 2.09 against 1.74 and 2.12.
These changes were not timed one by one, and the workload has no partition, deletion or overload.

This earlier series, with seeds 8301 to 8303, preceded those fixes. The host [delayed each run of 0.6.0 more](takeover-latency.md#results), which may explain its gain in CPU time.

| | 0.7.0 | 0.6.0 |
|---|---|---|
| **Server µs per token** | **19.8, 20.8, 20.3** | 21.3, 20.7, 22.4 |
| Added latency p99, ms | 120, 123, 121 | 148, 125, 125 |
| First token p50; p99, s | 1.22, 1.21, 1.24; 2.75, 2.94, 3.01 | 1.23, 1.21, 1.25; 2.91, 2.92, 2.99 |
| Storm stall p50; p99, s | 0.36, 0.34, 0.33; 0.76, 1.16, 0.91 | 0.45, 0.35, 0.35; 0.83, 0.96, 0.81 |
| The killed router's streams, stall p50; p99, s | 0.55, 0.58, 0.43; 0.81, 0.91, 0.71 | 0.67, 0.68, 0.61; 0.87, 0.97, 0.83 |
| Unaffected stall p99, s | 0.26, 0.34, 0.26 | 0.64, 0.28, 0.27 |
| Mean stream duration, s | 16.8, 17.0, 17.1 | 16.9, 16.9, 17.1 |
