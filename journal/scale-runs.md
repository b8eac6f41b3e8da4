# The baseline, and runs at full scale

## The baseline

Commit `d9eabf9b1465472c71fe62ad28a21c541458cc24`, the [first working version](first-working-version.md), with three routers
and SQLite on 8-core AMD EPYC virtual machines. Tuning began in parallel with the load generator, so these figures were
taken afterwards, next to those of the later commits.

| Workload | Runs | Figures |
|---|---|---|
| `game-release`, scale 0.03 | 10 | Storm stall p50 1.28 s, p99 9.67 s; burst p99 7.56 s; unaffected p99 1.51 s; first token p99 6.2-7.2 s |
| `evening-peak`, scale 0.033 | 6 | 35-42 µs per token; added latency p99 91-200 ms; up to 3.9% refused |

The storm's pooled p99 was 1.43 s at d631d1e and deee71c (per run 1.20-1.55 s), and 1.38 s at cf2dbaa with the same seeds.
CPU per token in those two series was 28-40 and 33-42 µs, and the baseline's was 33-43 µs. So on `game-release` the hosts'
noise hides the gain of about 8% that `evening-peak` shows there. On a quiet 32-core machine, alternating with 4ced49d,
`evening-peak` went from 33.3 to 29.5 µs (medians of three). The price was 6 ms of median latency, and the new scheduler
raised the median time to first token from 0.90 to 1.02 s and the median stall of unaffected streams from 0.18 to 0.28 s,
while it more than halved both p99s.

## The peak with release 0.1.0

The plan was 16 routers of 4 cores, which needs at most about 24 µs per token. At 35 µs that cannot work, so we measured
what 64 cores carry and how many cores the peak needs. Each router shared its 8-core machine with its clients and workers.

| Order | Routers × processes | Scale | Storm p99, s | Burst p99, s | Killed router's streams, p99, s | Load process late |
|---|---|---|---|---|---|---|
| Before [outbidding](handoff-policies.md#letting-other-pools-outbid) | 16 × 4 | 0.55 | 1.69 | 2.50 | 2.92 | 24% |
| | 28 × 4 | 1 | 1.57 | 2.24 | 2.34 | 19% |
| After | 16 × 4 | 0.5 | 1.45 | 1.80 | 1.71 | 24% |
| | 33 × 3 | 1 | 1.39 | 1.73 | 1.58 | 6.5% |

No run had a violation or an interruption, and every run is invalid by the load generator's own limit of 2%.

The last two rows in full, and a run at twice the peak. All are in plaintext. No load process was over 0.27 s late.

| | 16 routers × 4 cores | 33 routers × 3 cores | 56 routers × 4 cores |
|---|---|---|---|
| Workload and scale | `game-release`, 0.5 | `game-release`, **1** | `evening-peak`, 2, for 120 s |
| Tokens/s | 1,181,000 | **2,357,000** | 4,695,000 |
| Streams | 716,292 | 1,429,084 | 954,341 |
| Violations and interruptions | 0 | 0 | 0 |
| Storm stall p50 / p99, s | 0.48 / 1.45 | 0.48 / 1.39 | |
| Burst stall p99, s | 1.80 | 1.73 | |
| The killed router's streams, p99, s | 1.71 | 1.58 | |
| Unaffected streams' stall p99, s | 0.54 | 0.53 | 0.52 |
| Time to first token p99, s | 3.06 | 3.08 | 4.09 |
| Added latency p99, ms | 167 | 145 | 200 |
| Server µs per token | 36.5 | 33.6 | 35.0 |
| Share of the time that the worst load process was late | 24% | 6.5% | 30% |

- **The instrument became the limit.** A simulated worker runs the product's agent and a client parses every event, which
  costs 30 to 34 µs per token. With three router processes per machine instead of four, the load's
  lateness fell from 19% to 6.5% although each router process carried more.
- **Cost per token is flat in the cluster's size** while each process is equally busy: 36.5 µs with 64 processes, 33.6 with
  99 and 35.0 with 224 at twice the peak. It is not flat at equal total load: at 90,000 tokens/s, 64 routers took 230 µs
  and 4 took 35, because of the [fixed cost of a process](cpu-per-token.md#the-fixed-cost-of-a-process).
- **Twice the peak did not break** on 56 routers. Time to first token rose from 3.1 to 4.1 s at p99, and we did not isolate why.

## The peak with the batched data plane

Sixteen routers of four processes, each pinned to four cores of its own 8-core machine, and three 4-core machines for the
PostgreSQL ledger. The test network cannot carry the edge traffic, so **each router's clients and workers ran on its own
machine, on the other four cores**; replication and the ledger crossed the network. One router is killed during the storm
and restarts 15 s later with its old disk. "Long" is `game-release-with-router-crash`, and "short" is
`storm-with-router-crash`, whose storm is 2.7 times as dense. Scale 1 is the peak. One run each.

| | TLS, scale 0.45 | TLS, scale 0.55 | TLS, scale 0.55 | Plaintext, scale 0.7 | Plaintext, scale 1 |
|---|---|---|---|---|---|
| Workload | Long, until 190 s | Short | Long | Short | Short |
| Commit | 38bfa28 | b2978ce | 38bfa28 | 38bfa28 | 38bfa28 |
| Valid; share of the time that the worst load process was late | Yes; 0.5% | Yes; 0.9% | **No**; 3.6% | Yes; 1.5% | **No**; 16.6% |
| Tokens/s | 1,046,000 | 1,255,000 | 1,297,000 | 1,596,000 | 2,269,000 |
| Streams; interrupted | 340,225; 0 | 262,262; 0 | 787,512; 0 | 333,953; 0 | 474,970; 0 |
| Violations | 0 | 0 | **2** | **126** | **8** |
| Overload rejections, target 0.1% | 0.04% | 0.03% | 0.05% | 0 | 0.71% |
| Storm stall p50 / p99, s | 0.39 / 1.14 | 0.40 / 1.07 | 0.42 / 1.40 | 0.40 / 1.25 | 0.44 / 1.97 |
| Burst stall p99, s |  | 1.44 | 1.72 | 1.44 | 1.76 |
| The killed router's streams, p50 / p99, s | 0.76 / 1.76 | 0.83 / 1.76 | 1.00 / 2.37 | 0.91 / 1.85 | 0.91 / 2.76 |
| Unaffected streams' stall p99, s | 0.32 | 0.38 | 0.37 | 0.64 | 0.72 |
| Time to first token p99, s | 3.07 | 3.08 | 3.21 | 2.94 | 3.02 |
| Added latency p50 / p99, ms | 57 / 146 | 74 / 204 | 67 / 197 | 69 / 189 | 89 / 415 |
| Server µs per token | 37.2 | 38.7 | 35.9 | 28.2 | 21.9 |
| Largest router process, MB | 524 | 476 | 549 | 218 | 260 |

- **No run meets all targets.** With TLS, 64 cores carry a little over half of the peak. In plaintext they carry all of it,
  with most machines' router cores over 90% busy after the kill.
- **An invalid run** exceeded the load generator's limit of 2%, and that lag is part of its stalls and latencies.
- **The violations** that the reports list, 30 of 136, are all responses without a byte for 1.3 to 2.6 s, where a keepalive
  is due every second. The probable cause is packet loss on the killed router's machine, whose clients then cross the network.

One earlier run is not in that table. At ab17d27, with the previous load generator,
`storm-with-router-crash` at scale 0.55 with TLS cost 42 µs per token in the routers, at 75 to 82% CPU. It was invalid (late
9.5% of the time), with no violation, 0.6% overload rejections, an added latency p99 of 0.27 s and a storm p99 of 2.8 s. The
killed router's streams stalled for 2.8 s at p50 and 4.6 s at p99. Its profile was lost. The same run at b2978ce cost 37.5 µs.

**The set-up costs CPU too.** The virtual network is a tunnel in user space, which took 0.8 to 1.1 cores of a machine at scale
0.7. It is not pinned, and had 2.5 to 6% of the router's cores. The hosts differ: at scale 1, the same share of the load kept one
machine's router cores 42% busy before the storm and another's 95%, and the slowest machine sets the tails and the validity.

### The profile

py-spy sampled one process on each of three machines at 100 Hz, without blocking it. The main thread's 3,000 to 9,400 samples
per column are scaled to those processes' CPU time, over a 64th of the cluster's tokens. The TLS run is the long one at scale 0.55
(40-70, 90-130 and 130-150 s), and the plaintext run has scale 0.7 (25-45, 45-65 and 65-85 s). The sampled machines were slower
than the mean, by about a tenth. The profiler ran on the load's cores, also in the short TLS run, and may have added to the lateness.

| µs per token | TLS: calm | Storm with standbys | After the kill | Plaintext: calm | Storm with standbys | After the kill |
|---|---|---|---|---|---|---|
| Writes to clients | 8.5 | 9.3 | 11.1 | 5.5 | 5.9 | 7.6 |
| Reads from workers | 5.5 | 5.6 | 5.7 | 2.8 | 2.9 | 3.2 |
| The event loop, without a Python frame | 7.0 | 5.8 | 4.6 | 6.0 | 6.0 | 4.1 |
| Accepting connections, and handshakes | 2.0 | 2.1 | 2.2 | 0.4 | 0.3 | 0.3 |
| HTTP, admission, slot holds and the ledger's client | 1.8 | 2.3 | 2.2 | 1.4 | 1.9 | 1.9 |
| **Peer links: sending and receiving frames** | 1.5 | **3.3** | **3.5** | 0.9 | **1.8** | **2.6** |
| The stages, except the readers' | 1.6 | 2.3 | 2.1 | 1.3 | 1.4 | 1.9 |
| The journal, with applying entries | 1.2 | 1.7 | 1.8 | 0.9 | 0.9 | 1.5 |
| Timers and pings | 1.3 | 1.8 | 1.6 | 0.8 | 1.3 | 1.3 |
| Other stream and scheduling code | 1.2 | 1.6 | 2.0 | 1.0 | 1.5 | 1.7 |
| Standbys' own code | 0.0 | 0.5 | 0.5 | 0.1 | 0.7 | 0.6 |
| **Link resets** | 0.0 | 0.1 | **2.3** | 0.0 | 0.1 | **2.0** |
| Membership and load sharing | 0.3 | 0.4 | 0.4 | 0.2 | 0.4 | 0.4 |
| Garbage collection and the rest | 1.0 | 0.9 | 1.5 | 0.6 | 0.6 | 0.9 |
| Other threads, estimated from one reading of `top` | 1 | 1 | 1 | 1 | 1 | 1 |
| **Measured total** | **33.8** | **38.6** | **42.7** | **23.3** | **26.8** | **31.1** |

The event loop's row is the least certain: a sample that does not block can count a thread that has just gone to sleep, which
also understates the other rows. By `perf` on a fourth machine, a calm TLS router spends 37% in the interpreter, 31% in the
kernel, 13% in OpenSSL, 6% in libc and 3% in compiled loops.

### Costs of a large cluster

- **A storm doubles the peer traffic.** A machine sent 5,000 to 6,000 packets/s when calm, 9,000 to 11,000 in the storm and
  13,000 to 17,000 after the kill, although the storm added only 10 to 30% to its bytes. Presumably a standby or a
  relayed stream in one of 63 other pools rarely shares a frame; with three processes, every tick has a frame for each peer
  anyway. Peer links are 1.8 of the storm's 4.8 µs with TLS, and the standbys' own code is 0.5.
- **A dead router costs every process 2 µs per token.** Each failed dial, repeated after 0.1 s for each dead process, calls
  `RouterCore.handle_link_reset`, which advances the handoff of every stream. That cost is per process and stream, and comes
  when the CPUs are fullest.
- **The cost outlasts the crash.** At 240 to 270 s, with the standbys gone, a machine still sent 9,000 to 10,000 packets/s.
  Part of that, and of the dearer writes after the kill, belongs to the set-up: the killed router's clients and workers now cross the tunnel.
- **Gossip is not a cost:** 0.4 µs with 63 peers.
- **With TLS, resident memory kept growing:** most routers' largest process went from about 380 MB at 120 s to 460 MB at 360 s,
  at a constant load. We did not find whether it levels off.

### The silent responses

The killed router's machine went from 9,000 packets/s to between 50,000 and 80,000, and to 113,000 at scale 1. When the router
restarted and caught up, that machine's interface dropped outgoing packets. No other machine dropped more than one.

| Run | Restart, s | Silences, s | Dropped packets |
|---|---|---|---|
| Plaintext, 0.7 | 80 | 126. Of the 20 listed, 19 are within 84.7-89.7, and one began at 77.6. | 20,297 together with the preceding run, not timed |
| TLS, 0.55, long | 145 | 2, within 152.9-154.8 | 3,533 at 153-154 s, and 118 at 150 s |
| Plaintext, 1 | 80 | 8, within 81.1-83.1 | 5,122 at 81-82 s, and 1,301 at 92-93 s |

Every listed response was opened on another router between the kill and 0.5 s after the restart, as that machine's clients
do. So the keepalives were probably written and delayed. That is not proven: no run had the clients on separate machines.
Handoffs from healthy workers peak in the same seconds; the first of these runs had 826.
The TLS run at scale 0.45 had no dropped packet, and no silence.

### Wrong guesses, and what is next

- **That plaintext would stop near scale 0.7,** where the routers used 43 cores. At scale 1 they used 48: 21.0 µs per token
  instead of 27.1. A fuller process probably batches more, but the hosts' other load also changed between the runs. So µs per
  token at half of the peak overstates what the peak needs, perhaps with TLS too, which was not run above 0.55.
- **Next,** by the profile: handle a link reset only for the streams that involve that process; read workers' TLS sockets
  without picows, since TLS doubles that row; send fewer peer frames in a storm; and limit the rate of a restarted router's catch-up.

## The peak with the connection table

All runs are `game-release-with-router-crash` at scale 1, with TLS, PostgreSQL and Python 3.14, on 8-core machines that each
ran one router and its share of the load. The exploratory ones ended early and had no slow readers, to shorten the drain.

### The starting point

Release 0.2.0 was measured from outside on 32 such machines with four processes each. As eight independent clusters the
peak was valid, with a storm p99 of 0.905 s. As one cluster it used 13 to 15% more CPU and twice the packets before any
fault. With a router killed it was invalid, at 1.08 s, with 496 violations and three crashed processes that the report
did not mention. A process saturated near 34,000 tokens/s, and at the density of 64 cores 7 to 9% of the requests were refused.

### A collapse

The first run (ca52445, 24 routers of four processes, a tick of 60 ms and no hold) carried the storm with its router cores 90%
busy. Then one router was killed, at 130 s, and the cluster never recovered, although the requests stopped at 170 s.

| Time, s | 126 | 134 | 150 | 160 | 220 | 280 |
|---|---|---|---|---|---|---|
| Million tokens/s | 2.4 | 2.3 | 1.9 | 1.0 | 0.2 | 0.1 |
| Packets/s of the median machine | 16,000 | 25,000 | 45,000 | 36,000, and 13,000 dropped | 53,000 | |

A machine's network carries about 50,000 packets/s. The killed router's ring neighbor reached that within 4 s. The logs
then show 170,000 ended leaderships, 183,000 verdicts that peers were dead and 18,000 quarantines of honest workers. Every
timeout that expired caused work that made the next one expire. No small run and no simulated one had shown this, because the
simulator's routers had unlimited CPU and network.

Four changes followed, and were run together: [timeouts that follow the congestion](overload.md), [a bound on the frames
after a kill and more successors](cells.md), rebalancing that returns the latest arrivals first, and
[a hold for workers that join a busy process](tick.md). The next run also spread the same 96 processes over 32 machines. So the
machines do not show each change's own gain; the simulator's figures for that are in those entries. The killed router's
machine then sent at most 43,000 packets/s and dropped none, and the median machine sent 7,000.

### Exploratory runs

| Commit | Routers × processes | Load process late | Violations | Refused | Storm p99, s | Killed router's streams, p99, s | Added latency p99, ms | µs per token | Largest process, MB |
|---|---|---|---|---|---|---|---|---|---|
| 251c2ab with the frame pacer, until 180 s | 32 × 3 | 1.6%, by a looser measure | 0 | 0 | 0.91 | 1.75 | 185 | 30.8 | 418 |
| c306333, until 170 s | 16 × 4 | 38% | 43 | 1.5% | 1.68 | 5.04 | 739 | 23.7 | 361 |
| 1e79392, until 150 s | 32 × 3 | 2.7% | 0 | 0 | 0.89 | 1.12 | 171 | 28.6 | 301 |

- **For half an hour the load generator measured its lag more leniently** than that of 0.2.0. We restored the old measure, because
  "valid" must keep its meaning. The first row was taken in that time.
- **The first row's memory** was 0.5 MiB of TLS buffers for each end of 190 peer links. Those buffers now hold two records.
- **On 64 cores the cluster degrades and does not collapse.** Its router cores were 87% busy before the storm, 95% in it and 99%
  after the kill. 27 violations were silences, all but one on the same router, and 16 were reservations that stayed open:
  a client had closed a hedge and got 429 for the first attempt. [The clients now ask again](router-stalls.md); that run was not repeated.
- **The hosts are slower when all are busy.** The same code costs 22 to 26 µs per token on four of these machines, and less on one large quiet machine.

### 128 processes against 16

Commit 1e79392 ran `game-release` on the same 32 machines, first as one cluster with PostgreSQL and then as eight with SQLite,
with four processes on each machine. Both were stopped after 115 s of load, so neither was checked. Means over the machines:

| | Router cores busy: 128; 16 | Ratio | The load generator's cores | Ratio | Packets/s |
|---|---|---|---|---|---|
| Calm | 56.2; 49.8% | 1.13 | 52.8; 47.7% | 1.11 | 3,760; 2,960 |
| Storm | 67.3; 62.4% | 1.08 | 57.9; 53.6% | 1.08 | 5,280; 4,300 |

The load generator did the same work in both, so its ratio suggests that the hosts were slower in the first run. Divided by that,
the routers' ratio is 1.02 and 1.00. That is an inference from one pair; the target of 1.03 needs alternating runs. In the last
exploratory run, the 15 s after the kill kept the router cores 4% busier than the 15 s before it.

### The ledger falls behind

Three seeds of the whole workload ran on 2b64cd6. Two, on one set of machines, were valid ([figures](../docs/performance.md#the-peak)).
The third ran on another set, and failed 242 s in, with no fault active. The exploratory runs had all ended before that time.

At that moment PostgreSQL began its first timed checkpoint. The primary's four cores were already 70% busy, and full-page writes raised
what it sent from 12 to 50 MB/s. Acceptances stopped within 20 s and never resumed. No router logged a lost ledger: it still
answered, only ever later. By reading, two of this release's changes multiply the ledger's load once it is slow. Clients hedge a new
request after 1.2 s, and a process with many pending requests reads each wallet before it reserves.

| Same routers and seed | Ledger machines | Result |
|---|---|---|
| 2b64cd6 | Four cores | No stream was accepted after 262 s. Clients retried 70,000 times a second. |
| 82dfdc2: a process refuses new streams from memory while its ledger calls wait for over 0.6 s | The same | The same onset. About 60% of the requests were accepted for 50 s, and then a quarter, as the retries grew. |
| 82dfdc2 | Others, with eight cores | No backlog. 1.43 million streams, no violation, 0.002% refused, and a storm p99 of 0.94 s. Invalid: one load process was late 25% of the time. |

So the refusal helps, but does not cure it: a client takes a 503 to every other router, each with a TLS handshake. What remains is
a refusal that clients do not take elsewhere, a budget for their retries, and more headroom in the ledger.

### Other misses

| Run | Result |
|---|---|
| `storm-with-zone-loss` between machines, at c306333, whose first hedges waited only 0.6 s | A p99 of 4.3 s at 2 ms and 5.1 s at 20 ms. With 1.2 s it was 3.7 and 3.4 s, against a target of 3. |
| The later run at 20 ms | Eight responses were silent for 1.4 s. Their router was installing snapshots for the lost members, and its loop stalled four times for 0.1 to 0.2 s. |
| `long-contexts` at scale 0.094, one run each of 0.2.0 and 2b64cd6 on the same machines | The storm's p99 rose from 4.2 to 7.8 s over about 150 streams, and CPU from 43 to 57 µs per token. The cause is unknown. |
| `third-lost`, the same way | The p99 was 3.65 and 3.83 s over about 1,730 streams, with 5.9 and 5.8% refused. |
| `evening-peak`, the same way | The mean duration was 16.2 and 16.0 s, and CPU fell from 32.7 to 27.5 µs per token. Both discarded 2% of the workers' time, so standbys probably ran on a false alarm. |

## The peak with paced standbys

These runs have [the window on ledger calls](ledger-overload.md), [paced standbys](standby-cost.md), [quicker re-attachment](failover-phases.md)
and [one read buffer for all links](memory.md). The workload and set-up are those above, with three processes per router and 4-core ledger machines.
None had a violation, an interruption, an unplanned exit or a measurable share of rejections for overload. **Both runs at scale 1 are invalid.**

| | Scale 0.5, until 170 s | Scale 1, whole | Scale 1, until 195 s |
|---|---|---|---|
| Commit; routers; seed | 8bfecc2; 16; 211 | 0f90719; 32; 231 | 0f90719; 32; 232 |
| The worst load process was late | 0.2% | **3.4%** | **9.8%** |
| Storm stall p50 / p99, s | 0.47 / 0.883 | 0.38 / 0.910 | 0.42 / 0.863 |
| Burst stall p99, s | | 1.69 | |
| The killed router's streams, p99, s | 0.92 | 1.10 | 0.91 |
| Unaffected streams' stall p99, s | 0.298 | 0.286 | 0.302 |
| Time to first token p99, s | 2.61 | 2.99 | 2.65 |
| Mean stream duration, s | 16.60 | 16.79 | 16.69 |
| Throughput dip | -8.0% | -7.9% | -8.6% |
| Added latency p50 / p99, ms | 66 / 148 | 62 / 131 | 63 / 143 |
| Server µs per token | 28.6 | 26.5 | 27.7 |
| Largest router process, MB | 273 | 256 | 255 |

- **The ledger kept up** past the time of the earlier collapse. Two of the three earlier runs on four cores had too, so the evidence for the
  fix is the smaller experiment in its own entry.
- **The worst of 32 hosts probably decides the validity.** The load generator's cores were 50% busy on average. In the whole run, one machine lost
  10 to 21% of its time to the hypervisor, and another's router cores were 94% busy against a mean of 72%. We replaced both for the last run, and then a third lost 12%.
  Reports do not name the late process. Replacing machines does not help while their hosts' other load changes within minutes.
- **Where the time goes.** In the storm at scale 0.5, one machine's router cores were 21% idle. The interpreter had 29%, the kernel 21%, OpenSSL 8%, libc 4%,
  the compiled loops 3%, the test network's tunnel 3% and the journal's threads 2%.
- **64 cores were not tried again.** At 25,000 tokens/s per process the storm keeps the cores 72% busy, so 40,000 would need a token to cost well
  under what it does.

The [other misses](#other-misses) were run again. A zone's loss had a p99 of 2.35 and 2.87 s, without a silence. `long-contexts` had 2.66 and 3.26 s at 44 to 46 µs per token,
`third-lost` 3.74 s, and `evening-peak` a mean duration of 14.8 s. `standby-slots` rose to 0.84 s at 8bfecc2, and had 0.65, 0.70 and 0.79 s at ec40791, on another machine.
The runs of 0.2.0 on the same seeds did not start, so these are not pairs.
