# Where the time goes at the peak

## The question
At the full size of `game-release-with-router-crash`, how far are a first token, an answer and each kind of stall from their limits, which phase holds the
difference, and what do the machines do meanwhile? [The first runs on 16 routers](peak-on-16-routers.md) gave totals only, and a killed router's load
did not fit through one machine's network.

One 32-core machine cannot answer that, because the routers alone need 64 cores. The smallest cluster that does has 16 machines of eight cores, each with
a router and its load, one of four cores with half of the killed router's load, and three of four cores for the ledger.

The first run left a second question for the same machines: do the tails end if routers shift no load to each other?

## Method
Both runs used 508cd089 on Python 3.14, with TLS and the replicated ledger, at scale 1 for the whole 360 s. The machines were AMD EPYC virtual machines on shared hosts, and their
network was a tunnel that ran on their own cores. Each router had cores 0 to 3, and its clients and workers cores 4 to 7. `python -m benchmarks.time_budget` made the figures from the history.

Arrivals follow a schedule, so the job as a whole always takes 360 s. What can be slow is a request. The limits are counted for each stream:

| Limit | How it is counted |
|---|---|
| First token | Three client round trips (TCP, TLS, request), one worker round trip, and the prompt's prefill on its worker alone. |
| Answer | That, plus decoding on the same worker alone. A fleet that is two thirds full cannot reach it, because jobs share their worker. |
| Stall after a lost worker | One round trip to a replacement that has the context ready. That needs a standby for every stream, [which we reject](standby-cost.md). Without one, add the prefill below. |
| Stall after a killed router | Three client round trips: the reset, TCP, TLS and the request. |
| CPU | 5 µs per token, the [native floor](token-path-budget.md), which is 12 of the routers' 64 cores. |

**Neither run is valid:** 38 and 24 of the 67 load processes were late for over 2% of the time, nearly all on machines that lost time to their host or dropped packets.

| | Run 1 | Run 2 | Target |
|---|---|---|---|
| Seed; [shifting by headroom](load-balancing.md) | 3201; on | 3202; off | |
| Tokens/s; interruptions; unplanned exits | 2,330,000; 0; 0 | 2,356,000; 0; 0 | |
| Violations | **17,299 late keepalives, 2 late interruptions** | 0 | 0 |
| Rejected for overload | **1.33%** | 0.010% | 0.1% |
| Stall p99: storm; burst; killed router, s | **8.70; 5.99; 31.3** | **1.64**; 1.51; **1.90** | 0.9; 1.6; 1.1 |
| Added latency p50 / p99, ms | 109 / **1,873** | 86 / **271** | p99 150 |
| False handoffs per 1,000 streams | 15.0 | 2.7 | |
| µs per token: routers; ledger | 19.5; 0.6 | 16.6; 0.5 | |
| Packets/s that a typical machine sent to others | 31,000 | 9,600 | |

## The table
Run 2. Times are seconds. A phase's "slowest 1%" is its mean over the streams with the longest total, so that column adds up. The stalls of lost workers cover the streams whose longest stall was the handoff.

| | Typical (p50) | p99 | Slowest 1% | Limit (p50) | Typical over limit |
|---|---|---|---|---|---|
| **Answer** (1,125,439 streams) | **13.56** | **58.7** | **63.7** | 9.61 | 1.4 |
| **First token** | **1.29** | **3.04** | **3.56** | 0.85 | 1.5 |
| - client's round trips (injected) | 0.15 | 0.61 | 0.25 | | |
| - admission, until the worker has the prompt | 0.20 | 0.69 | 0.59 | | |
| - worker's queue and prefill | 0.77 | 2.33 | 2.45 | | |
| - report, journal and write | 0.10 | 0.34 | 0.27 | | |
| **Stall in the storm** (2,022) | **0.49** | **1.35** | **3.16** | 0.03, or 0.33 with the prefill | 15, or 1.5 |
| - detection and search | 0.01 | 0.52 | 1.34 | | |
| - replacement's queue and prefill | 0.29 | 0.71 | 0.49 | | |
| - waiting for the epoch | 0.00 | 0.53 | 0.61 | | |
| - report, journal and write | 0.06 | 0.52 | 0.72 | | |
| **Stall in the burst** (2,713) | **0.89** | **1.55** | **1.65** | 0.04, or 0.78 with the prefill | 25, or 1.1 |
| - detection and search | 0.05 | 0.32 | 0.37 | | |
| - replacement's queue and prefill | 0.74 | 1.26 | 1.19 | | |
| - epoch, report, journal and write | 0.05 | 0.28 | 0.09 | | |
| **Stall after the router's kill** (4,003) | **1.28** | **1.91** | **2.00** | 0.15 | **8.7** |
| - before the kill, and the client's reconnection | 0.27 | 0.86 | 0.41 | | |
| - the worker's reconnection, beyond that | 0.02 | 0.44 | 0.07 | | |
| - **routers: takeover, journal and write** | **0.92** | **1.58** | **1.52** | | |
| **CPU per token,** µs | **17.1** | | | 5 | **3.4** |

Where a row joins two phases, its p50 and p99 are the sums of theirs.

| When were the machines done? | Half of the routers | 90% | The last | The long tail |
|---|---|---|---|---|
| After the kill, half of a router's resumed streams had a token | 1.22 | 1.32 | 1.46 | 0.14 |
| After the kill, all of them had | 1.82 | 2.07 | 2.14 | 0.07 |
| After a loss in the burst, half of a router's streams had | 0.96 | 1.01 | 1.05 | 0.04 |
| A router's storm stall p99 | 0.90 | 1.7 | 6.2 | 4.5 |
| A router's stall p99 of unaffected streams | 0.42 | 1.3 | 3.3 | 2.0 |

| What the routers' cores did | Share |
|---|---|
| Computing: the interpreter 28%, TLS 7%, libc 4%, compiled kernels and other modules 8% | 47% |
| Sending, in the kernel. On the loopback that includes the delivery. | 12% |
| Receiving, polling, accepting and other kernel work | 11% |
| The test network's tunnel | 4% |
| Disk: the journal's and the archive's threads. The disk was busy for 9 to 17% of the time. | 2% |
| Idle, waiting for the next tick or for input | 23% |

Those are `perf` samples of four machines over 15 s of the storm. Over the whole run, the cores of the 16 were 15 to 35% idle, 1 to 14% stolen, and waited for the disk for 1%. The ledger's primary was 73% idle.

## Why the last ones were last
- **A slower machine.** Three machines lost 13 to 14% of their time to the host, in episodes that left them no idle time, and a fourth had one such episode and dropped packets. With the killed router, three of those four hold 95% of the slowest 1% of the unaffected
  streams. On the nine quietest routers the storm's p99 was 0.79 to 0.91 s. The profiler ran on one of the three slow machines when it first stalled, and may have contributed.
- **More work.** After a kill, a few followers each take over several hundred streams on top of their own, and most of the stall passes after the client and the worker are back. The router whose own clients waited longest also logged the most stalls of its event loop then.
- **A defect.** When a process has many waiting searches and few free slots, the search stalls its event loop: for up to 2.4 s of CPU time in run 1. The silence then causes false handoffs, and so more searches.
- **Packets, in run 1.** A machine's tunnel carries about 55,000 packets/s. Shifting moved clients and workers away from routers whose machine also ran those clients and workers, so each shifted stream cost that machine more CPU and packets than before, and it shifted more.
  The machines that dropped packets had most of the worst tails. Real clients are never on the router's machine, so this loop belongs to the test set-up, but it shows what a lossy router does: one of them took over the killed router's segments and kept them, and their streams waited for 30 s.

## Wrong guesses
- **That slow hosts can be screened out.** We loaded all cores of 24 machines for 20 s, and kept the best 16. Between two such tests four minutes apart, one machine went from 0 to 21% stolen time and another from 26 to 4%.
- **That dividing the killed router's load was enough.** It was in run 2, where those two machines sent 46,000 and 52,000 packets/s, and one dropped 8,240.

## What follows
The machines were busy, so each needs less to do: any CPU saved is slack against stolen time. The takeover is furthest from its limit among the things that routers control. The search's stalls come first, because they turn a slow machine into a cascade.

## After the changes
**The question:** with bounded slot searches, the [lighter takeover](takeover-work.md) and cheaper routers, do the stalls meet their targets on the same set-up, with shifting off and on? The takeover needs 64 processes at the peak's density, which one machine cannot hold.

**They do not.** All three runs had the same 20 machines, which were not those of runs 1 and 2, and all are invalid. Run 3 used ac378c4f, run 4 the source of 11bfaf2c, and run 5 70b50ad9.

| | Run 3 | Run 4 | Run 5 | Target |
|---|---|---|---|---|
| Seed; shifting | 3203; off | 3204; on, the default | 3205; off | |
| Late load processes, of 67; the worst | 12; 4% | 24; 17% | 10; 18% | 0; 2% |
| Tokens/s; interruptions; unplanned exits | 2,329,000; 0; 0 | 2,364,000; 0; 0 | 2,197,000; 0; 0 | |
| Violations, all of them late keepalives | 845 | 1,361 | 5 | 0 |
| Rejected for overload | 1.13% | 0.15% | 6.86% | 0.1% |
| Stall p99: storm; burst; killed router, s | 1.22; 1.63; 1.46 | 1.54; 1.44; 2.26 | 1.29; 2.90; 1.83 | 0.9; 1.6; 1.1 |
| Unaffected streams, p50 / p99, s | 0.21 / 0.53 | 0.23 / 0.86 | 0.21 / 0.64 | |
| Added latency p50 / p99, ms | 86 / 253 | 100 / 289 | 84 / 280 | p99 150 |
| First token p50 / p99, s | 1.35 / 3.57 | 1.37 / 3.48 | 1.53 / 4.04 | |
| False handoffs per 1,000 streams; mean answer, s | 3.3; 17.3 | 3.6; 17.6 | 2.8; 17.2 | |
| µs per token: routers; ledger | 16.9; 0.6 | 17.7; 0.6 | 17.2; 0.6 | |
| Stalls of an event loop by its own code | 214 | 212 | 291 | |

With default settings, run 4 is far better than run 1: its storm p99 is 1.54 s instead of 8.70, and it has a quarter of the false handoffs. It also dropped far fewer packets, so the changes may not be the whole cause.
The routers' CPU time per token did not fall from run 2, although it did [on one machine](../docs/performance.md#cpu-and-latency).

The table again, for run 3:

| | Typical (p50) | p99 | Slowest 1% | Limit (p50) |
|---|---|---|---|---|
| **Answer** | **13.65** | **58.5** | **63.5** | 9.61 |
| **First token** | **1.35** | **3.56** | **4.15** | 0.85 |
| - admission, until the worker has the prompt | 0.22 | 2.04 | 1.60 | |
| - worker's queue and prefill | 0.76 | 2.43 | 1.99 | |
| - report, journal and write | 0.10 | 0.26 | 0.15 | |
| **Stall in the storm** | **0.46** | **1.37** | **2.11** | 0.03, or 0.33 with the prefill |
| - replacement's queue and prefill | 0.30 | 1.07 | 1.53 | |
| **Stall in the burst** | **0.90** | **1.61** | **1.85** | 0.04, or 0.77 with the prefill |
| **Stall after the router's kill** | **0.92** | **1.47** | **1.57** | 0.15 |
| - routers: takeover, journal and write | 0.45 | 1.16 | 1.13 | |

| From the fault until all of a router's stalled streams had a token, s | Half of the routers | 90% | The last | The long tail |
|---|---|---|---|---|
| The kill | 1.54 | 1.69 | 1.71 | 0.02 |
| A loss in the storm | 1.79 | 2.55 | 4.57 | 2.02 |
| A loss in the burst | 1.74 | 2.28 | 3.11 | 0.83 |

The routers' cores spent 37 to 54% of the time in user code and 23 to 28% in the kernel. They waited for the disk for 1 to 2%, lost 2 to 11% to their hosts, and were idle for 15 to 36%. In both long tails the
last router was the one whose machine sent half of its load's packets through the tunnel, and dropped 27,000 of them.

## What stands in the way
- **Stolen time.** In run 3, 11 of the 16 routers' machines lost over 30% of their time in some samples of 2 s, and one lost 75%. A router that needs 65% of its cores cannot absorb that, and the load beside it is late too, which
  makes the run invalid. In run 5 one machine lost 23% on average, and had 78% of the slowest unaffected streams. The ten routers with the least trouble had a storm p99 of 0.72 to 0.94 s.
- **The ledger has only twice the capacity that the peak needs.** Its service used 0.7 cores for 8,000 operations/s from 64 processes with TLS. While its host took half of the time, for 20 s in run 3 and
  60 s in run 5, it fell behind, and that caused most of their rejections.
- **Added latency has no slack.** Even the two best routers of runs 3 and 5 had a p99 of 145 to 152 ms. A shorter tick needs CPU time that they do not have.
- **The test network.** The killed router's machine sends about 46,000 packets/s all the time, near its tunnel's limit. It had 843 of run 3's violations and 1,213 of run 4's.
- **Prefill** is two thirds of a typical stall in the storm, and four fifths in the burst. Only more standbys shorten it.

So a valid run needs either dedicated machines, or routers and a load generator that are about half as expensive.

## Before the release
**The question:** with a cheaper ledger service, and takeovers by the follower with more headroom, do the rejections and the killed router's stalls meet their targets with default settings?
Both depend on 64 router processes and their connections to the ledger, so the set-up is again the one above.

**They do not, on these machines.** Run 6 used 34c5555a and seed 4201. It is invalid: 20 of 67 load processes were late, for up to 45% of the time.
Four routers' machines lost 18 to 25% of their time to their hosts throughout, among them the killed router's, and three of them dropped packets.

| | Run 6 | Target |
|---|---|---|
| Tokens/s; interruptions; unplanned exits | 2,326,000; 0; 0 | |
| Violations, all of them late keepalives | 672 | 0 |
| Rejected for overload | 0.79% | 0.1% |
| Stall p99: storm; burst; killed router, s | 2.35; 1.87; 9.14 | 0.9; 1.6; 1.1 |
| Unaffected streams, p50 / p99, s | 0.23 / 1.16 | |
| Added latency p50 / p99, ms | 101 / 553 | p99 150 |
| First token p50 / p99, s | 1.40 / 3.78 | |
| False handoffs per 1,000 streams; mean answer, s | 6.8; 17.9 | |
| µs per token: routers; ledger | 18.0; 0.6 | |

| | Typical (p50) | p99 | Slowest 1% | Limit (p50) |
|---|---|---|---|---|
| **Answer** | **14.19** | **60.7** | **65.7** | 9.69 |
| **First token** | **1.40** | **3.78** | **4.47** | 0.86 |
| - admission, until the worker has the prompt | 0.23 | 0.94 | 0.66 | |
| **Stall in the storm** | **0.51** | **2.00** | **4.97** | 0.03 |
| **Stall in the burst** | **0.83** | **1.75** | **2.04** | 0.04 |
| **Stall after the router's kill** | **1.09** | **3.39** | **4.42** | 0.14 |
| - routers: takeover, journal and write | 0.61 | 2.94 | 2.36 | |

The second table has only the streams with one cause of their stall, so its tails are shorter.

- **The ledger was no longer the limit.** Its primary was at least 41% idle, and admission's p99 fell from 2.04 to 0.94 s. But its host lost only 4% this time, so the run does not show that it would survive half of its speed.
- **Shifting fed itself again.** The three slowest surviving routers sent 28,000 to 35,000 packets/s instead of about 13,000, because the clients and workers that they shed ran on their own machines. One dropped 344,000 packets,
  and had 60% of the slowest tokens. The other routers took that load, and their own latency p99 rose to 210 ms or more.
- **The takeover by headroom is not confirmed.** A tenth of the killed router's streams waited 3 s, on whichever router they were read, so one successor was slow. We did not find out which.
- Six routers had a storm p99 of 0.80 to 0.88 s.

We then replaced the five worst machines, and loaded all cores for 15 s. Eight of the 16 routers' machines now lost 14 to 48%, five of which had been quiet during the run. A second seed could not have been valid, so it was not run.

## With the fixes of 0.7.0
**The questions:** which division of a machine between its router and its load keeps the load on time, and where does a killed router's stall go at full size?
The first needs the tunnel and the hosts' stolen time, but not the full size: four routers at the peak's density, a machine for half of the killed router's load, and a ledger.
The second needs the 20 machines above.

### Dividing a machine
These are single runs of `storm-with-router-crash` until 85 s, with TLS. The first four used 118d3b24, one seed and the same four routers' machines, at scale 0.25. With so few routers a kill overloads the others, so their stalls say little about the peak.

| Router's processes; load's | The latest load process | Refused | Violations | The killed router's stall p50 / p99, s |
|---|---|---|---|---|
| **Four on CPUs 0 to 3; four on 4 to 7** | **1.1%: valid** | 2.7% | 0 | 2.5 / 4.0 |
| The same, with an idle-class loop on each CPU, so that none halts | 6.3% | 23% | 297 | 5.4 / 13.0 |
| Five on 0 to 4; three on 5 to 7 | 18% | 0.6% | 0 | 1.6 / 2.5 |
| Five and five, all unpinned, with the load at a higher priority | 2.3% | 14% | 56 | 4.2 / 6.8 |

- **No other division is better.** A core that goes to the router is missed by the load, and sharing all cores costs both.
- **The loop was a wrong guess.** We took stolen time for the delay of waking a halted CPU, but it only fell from 5 to 9% to 5 to 6%. The loops also got more than idle time, probably because Linux shares the CPUs among sessions first.
- **Those violations are the routers':** all but one were resumes that got no header for 5 s, at a successor whose loop passes took 0.1 to 0.7 s. Its machine dropped no packet.
- **Interrupts decide which load process is latest.** The virtual devices interrupt CPUs 3, 4, 6 and 7, and in run 7 below the process on CPU 6 was the latest on 12 of the 16 routers' machines.
  So a run on eight routers (ff2a9913, scale 0.5) exchanged the two halves on four machines. Their load was not clearly less late, and the three undisturbed ones left their routers 10 to 11% idle instead of 16 to 19%. That run was invalid, because one machine
  lost 27% of its time. It had 262 silences, nearly all of that machine's clients, and the killed router's stall was 2.4 / 6.8 s.
- **Screening did predict the next ten minutes.** Of 21 machines that we loaded for 40 s, the two worst of the 17 that we kept were the two that spoiled run 7.

### Run 7, before the work on speed
It used 118d3b24, seed 7101 and default settings. **It is invalid:** 11 of 68 load processes were late, four of them for 11 to 31% of the time and the others for under 4%.

| | Run 7 | Target |
|---|---|---|
| Tokens/s; interruptions; unplanned exits | 2,374,000; 0; 0 | |
| Violations, all of them late keepalives | 1,240 | 0 |
| Rejected for overload | 0.084% | 0.1% |
| Stall p99: storm; burst; killed router, s | 1.29; 1.57; 2.12 | 0.9; 1.6; 1.1 |
| Unaffected streams, p50 / p99, s | 0.21 / 0.50 | |
| Added latency p50 / p99, ms | 88 / 271 | p99 150 |
| False handoffs per 1,000 streams; discarded worker time; mean answer, s | 4.7; 6.2%; 17.5 | |
| µs per token: routers; ledger | 17.4; 0.6 | |

| | Typical (p50) | p99 | Slowest 1% | Limit (p50) |
|---|---|---|---|---|
| **Answer** | **13.82** | **59.6** | **64.7** | 9.64 |
| **First token** | **1.33** | **3.38** | **3.88** | 0.85 |
| **Stall in the storm** | **0.53** | **1.25** | **1.71** | 0.03, or 0.36 with the prefill |
| **Stall in the burst** | **0.89** | **1.60** | **1.95** | 0.04, or 0.77 with the prefill |
| **Stall after the router's kill** | **1.05** | **2.14** | **2.27** | 0.14 |
| - before the kill, and the client's reconnection | 0.27 | 1.35 | 0.83 | |
| - the worker's reconnection, beyond that | 0.00 | 0.58 | 0.14 | |
| - routers: takeover, journal and write | 0.65 | 1.56 | 1.30 | |

| Seconds after the kill, for each successor and its 1,130 streams | First | Second | Third | Fourth |
|---|---|---|---|---|
| It is elected | 0.11 | 0.15 | 0.17 | 0.21 |
| It has logged the last takeover | 0.21 | 0.28 | 0.29 | 0.44 |
| Half of the workers are back; half of the clients | 0.20; 0.27 | 0.19; 0.24 | 0.26; 0.30 | 0.22; 0.25 |
| Half of the workers have their `Assign` again | 0.35 | 0.44 | 0.50 | 0.76 |
| Half; 90%; 99% of the streams have a token | 0.83; 1.31; 1.78 | 0.88; 1.44; 1.94 | 0.99; 1.54; 2.14 | 1.34; 1.64; 1.98 |

The longest phase came last, after the worker had its `Assign`. The routers' cores spent 41 to 53% of the time in user code and 25 to 30% in the kernel, lost 1 to 7% to their hosts, and were 9 to 30% idle.

Two machines were last, and their clients had 99% of the silences:
- **A slower one,** with only 6% stolen. Its router shifted a third of its clients, so it sent 39,000 packets/s instead of 11,000, and dropped 88,000 packets within 16 s. It had the four latest load processes.
- **The one with half of the killed router's load** lost 39% of its time and dropped 349,000 packets. The table of machines showed 0% for it, because it counted only the servers' CPUs. It now shows the others too.
  Its first loss, at 28 s, caused about 600 handoffs. Then the throughput dipped by a fifth, and 70,000 streams were open before the storm instead of 58,000. We take that for a false storm alarm, which the logs do not record.
