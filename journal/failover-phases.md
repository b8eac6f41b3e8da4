# The phases of a failover

## Problem
Five [stalls under router faults](failover-under-load.md) still missed their targets. `benchmarks.stall_phases`, now a part of [`benchmarks.time_budget`](time-budget.md), splits
each stall of a run's history at the client's first new request, at the request that succeeded, and at the worker's return.
Unless a section says otherwise, runs had TLS and shared a 32-vCPU machine at a load average of 50 to 120. "Before" is 9ea70c7, and
"after" includes unrelated work, which made a token about a tenth cheaper. On one machine, the workloads were shortened.

| Mean of the slowest 2%, after, s | Until the first new request | At other routers | For the worker | In the cluster |
|---|---|---|---|---|
| A zone's loss, separate machines 20 ms apart | 1.60 | 0.30 | | 1.00 |
| A kill, 48 processes on 16 machines | 0.54 | | 0.06 | 0.31 |
| A partition, clients that retry at random | 1.05-1.18 | 3.6-7.3 | 0 | 0.11-0.15 |
| A restart of all routers on shared CPUs | 0.4-0.9 | 3.1-4.3, while they start | 0.3-0.7 | 0.9-1.5 |

## A zone's loss
On saturated routers, the slowest streams spent 4.2 of 6.3 s at other routers, most of which were alive. A log of one router's read
queue showed 212 connections that waited up to 1.4 s for about 0.35 s of CPU, because new input gets a fifth of the time. Clients closed each hedge
after 1.2 s, and the next one queued again or went into the dead zone.

| Option | Verdict |
|---|---|
| A shorter timeout for hedges | [Tried before](load-generator.md#hedging-as-the-shipped-clients-do), and worse for this reason. |
| **A late hedge stays open** while the next router is tried | Chosen. By itself it cut the time at other routers from 4.2 to 0.2 s, but the p99 only from 6.2 to 5.7 s: the wait moved to the queue. One invalid run each, at scales 0.06 and 0.05. |
| A larger share for new input | It [fed a collapse](work-accounting.md#what-failed) before. |
| **A credit of 0.75 s,** spent at 1.5 times the other work | Chosen. It was not measured without the open hedges. |

| Stall p99, s; one valid run each | Before | After |
|---|---|---|
| Separate machines, 2 or 3 ms between zones | 3.7 | **2.35** |
| 20 ms | 3.4 | **2.87** |
| One machine, with CPU to spare | 2.51 | 2.28 |

**The credit first applied to any burst,** as it did in the table's runs. Both ports could then take 60 ms in each pass of any storm of handshakes, so it
is now spent only while a peer is failing. The run on one machine again had 2.28 s, but was invalid. The shared machine could not show the
difference in `side_paths handshakes`: every version had gaps of 0.3 to 0.6 s or more, and about 0.25 s without a storm.

## A kill
A far client spends up to 0.9 s on its own three round trips. In the cluster, its request then waited for a tick, and its first tokens
for the frame pacer, up to 0.2 s at a new leader that talks to every process. Both now leave at once.

The instrument added to the stall too: it froze the router, scanned `/proc` twice, and only then killed it. On the shared machine, sockets closed
0.15 s after the fault. A router is one process group, so it now gets one signal.

| Five routers at scale 0.06; three seeds, alternately on a machine of their own | Before | After |
|---|---|---|
| Kill, stall p99, s | 0.86, 1.04, 1.23 | 0.80, 0.72, 0.78 |
| The slowest 2%, s in the cluster | 0.24, 0.42, 0.53 | 0.24, 0.13, 0.09 |
| All streams, s until the first new request, which includes the freeze | 0.25, 0.27, 0.29 | 0.21, 0.22, 0.22 |
| Drain, p99 above that of unaffected streams, s | 0.14, 0.07, 0.03 | 0.14, 0.04, 0.03 |

At the peak's density on 16 machines, the kill's p99 was 0.92 s in one run.

We again rejected journaling for a reader that has not returned yet. If the reader's router fails first and the leader afterwards, the two
leases add up to more than the 2.5 s for which an absent client may be charged.

## A drain
Most slow streams met a transfer of the leadership, 0.1 to 0.2 s, at the end of a prefill chunk of their worker. That remains, and **the
table shows no gain in the p99.** Three other causes were defects:

| Defect | Effect | Now |
|---|---|---|
| A search asked only the members that the receipt names, and then skipped three repetitions. | 0.8 s if a replacement member led; over 0.35 s in the simulator | It repeats when the members change: under 0.15 s. |
| A slow reader of a finished answer held up the exit. | 13 s, without admission if only two routers were left | It is closed if it can resume: 0.25 s. |
| Workers were told to move while no other router served. | They were in their longest backoff at the restart, and 10 streams were handed off. | They stay, and none was. |

## A partition with clients that retry at random
Each wrong guess costs such a client its own backoff of 0.25 to 1 s and three round trips, and the router 10 to 50 ms. Three to four of the eight other
routers are wrong. A Monte Carlo model of that client, with a run's 153 displaced streams among 426, gives:

| Detection; refusal, s | p99 in 10, 50 and 90% of runs, s | Runs within 5 s |
|---|---|---|
| 1.05; 0.05 | 4.1, 4.7, 5.5 | 71% |
| 0.85; 0.02 | 3.8, 4.4, 5.3 | 83% |
| 0; 0 | 2.8, 3.5, 4.2 | 99% |

A leader that steps down now sends its readers away after one missed probe instead of three, and sends no worker to a spare connection on
its own side. `storm-with-partition` with seeds 1 to 3, all valid, had p99s of 5.50, 5.05 and 4.80 s before, and 5.35, 4.06 and 5.53 s after.
**That is no measurable gain, and misses the 5 s in two runs.** The streams that kept their worker rose from 99.0, 99.7 and 99.8% to 99.4, 100 and 99.7%.

Only a client that is told where to go does better, as ours are: 2.0 s in `router-stalls`. A redirect would tell other clients too. We did not
build it: the clients of 0.2.0 take a 307 as final, and behind a load balancer its target may be unreachable.

### First tokens that wait for the heal
Five partitions of 14 s delayed at least 11 of 7,000 requests until they healed. Each had been sent in the last 0.35 s before its partition. By the pattern
of their refusals, the ledger had bound the idempotency key to a receipt whose quorum was on the other side.

The ledger's side cannot tell this from a stream that is being delivered there, so a second stream could bill one key twice. The other side
cannot tell it from a refused reservation. A further message only moves that window. **It is not fixed.**

| Option, none built | Why not |
|---|---|
| The deposed leader releases the key | It reaches the ledger in only half of the cases, and the ledger would have to record whether anyone has learned the receipt. |
| Our clients draw a new key after several 503s | In a one-way partition a refused repeat can have caused tokens, which would be charged twice. The second reservation could also exceed the balance. |

## A restart of all routers
A router needs 2.0 s of CPU from its start until every stream flows: 0.77 s of imports, 0.38 s in OpenSSL, 0.1 s to open its files, 0.1 s of
replay, and the rest in small parts. The router that opens its ports first attracts the most clients, and finishes last.

Without bytecode the imports take 1.27 s. That is the case in a checkout with `PYTHONDONTWRITEBYTECODE`, so local clusters no longer pass
that variable on. Both columns below had bytecode.

| Stall p99, s; three seeds | Before | After |
|---|---|---|
| Twice the peak's density, alternately on a machine of their own | 12.1 (invalid), 8.2, 7.4 | 6.5, 6.3, 7.9 |
| The peak's density, side by side at a load average of 50 to 70 | 5.5, 6.2, 6.0 | 5.6, 6.5, 6.1 |

**Routers that share their CPUs still miss the 6 s.** Importing four libraries later would save under 0.1 s, and was not built.
