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

## After the work on speed
**The questions:** how long do a killed router's streams stall at the peak's density, against 0.6.0, when the routers have a network between them? That takes eight routers' machines, one for half of the killed router's load, and one for the ledger.
And does the peak now meet its targets, in a valid run? That takes the machines above, and more routers if the run is invalid again.

**Runs 8 and 9, and the pairs against 0.6.0, had two open segments in each busy process. The product [has one again](takeover-latency.md#one-segment-or-two),** and the peak was not run after that change.

### Runs 8 and 9
**Neither is valid, and the one on 16 routers misses the targets for the storm, the killed router and rejections.** Both had 64 router processes at the peak's density.

- **Run 8** had 16 routers, on the best 18 of 24 machines: two shared half of the killed router's load. `min_shedding_busy_ratio` was 1, because moved load fills a tunnel here.
- **Run 9** followed because run 8 was invalid. It had 32 routers of two processes and default settings, so each machine had half of the load, on CPUs 2 to 5. Its kill therefore hit half as many streams.
  It missed validity by one process, which was late for 2.2% of the time. The next was late for 1.2%. We had no machine time left for another run.

| | Run 7, again | Run 8 | Run 9 | Target |
|---|---|---|---|---|
| Commit; seed | 118d3b24; 7101 | 5f8cb70e; 7102 | 89eedfa3; 7103 | |
| Routers × processes | 16 × 4 | 16 × 4 | 32 × 2 | 16 routers |
| Late load processes; the worst | **11 of 68; 31%** | **6 of 72; 17%** | **1 of 132; 2.2%** | 0; 2% |
| Tokens/s; interruptions; unplanned exits | 2,374,000; 0; 0 | 2,342,000; 0; 0 | 2,345,000; 0; 0 | |
| Violations, all of them late keepalives | **1,240** | 0 | **750** | 0 |
| Rejected for overload | 0.084% | **0.49%** | 0.033% | 0.1% |
| Storm stall p50 / p99, s | 0.43 / **1.29** | 0.36 / **1.14** | 0.35 / 0.87 | p99 0.9 |
| Burst stall p99, s | 1.57 | 1.50 | 1.51 | 1.6 |
| The killed router's streams, p50 / p99, s | 1.00 / **2.12** | 1.20 / **3.32** | 0.59 / 0.93 | p99 1.1 |
| Unaffected streams, p50 / p99, s | 0.21 / 0.50 | 0.21 / 0.48 | 0.21 / 0.63 | |
| Added latency p50 / p99, ms | 88 / **271** | 85 / **242** | 80 / **246** | p99 150 |
| First token p50 / p99, s | 1.33 / 3.38 | 1.27 / 2.87 | 1.30 / 3.57 | |
| False handoffs per 1,000 streams; discarded worker time; mean answer, s | 4.7; 6.2%; 17.5 | 2.7; 5.9%; 17.2 | 3.9; 9.6%; 17.9 | |
| µs per token: routers; ledger | 17.4; 0.6 | 17.6; 0.6 | 18.4; 0.6 | |

The runs had different machines, so they are no pairs.

| Seconds | Run 8: p50 | p99 | Slowest 1% | Run 9: p50 | p99 | Slowest 1% | Limit (p50) |
|---|---|---|---|---|---|---|---|
| **Answer** | **13.51** | **58.5** | **63.3** | **14.12** | **61.1** | **66.0** | 9.6 |
| **First token** | **1.27** | **2.87** | **3.29** | **1.30** | **3.57** | **4.23** | 0.85 |
| - admission, until the worker has the prompt | 0.19 | 0.44 | 0.25 | 0.19 | 0.71 | 0.54 | |
| - worker's queue and prefill | 0.77 | 2.30 | 2.63 | 0.81 | 2.80 | 2.65 | |
| - report, journal and write | 0.09 | 0.22 | 0.14 | 0.09 | 0.23 | 0.29 | |
| **Stall in the storm** | **0.45** | **1.00** | **1.84** | **0.41** | **1.09** | **1.28** | 0.03, or 0.33 with the prefill |
| - replacement's queue and prefill | 0.30 | 0.70 | 0.66 | 0.30 | 0.67 | 0.64 | |
| **Stall in the burst** | **0.90** | **1.53** | **1.71** | **0.81** | **1.55** | **1.78** | 0.04, or 0.71 to 0.78 with the prefill |
| **Stall after the router's kill** | **1.22** | **3.33** | **3.50** | **0.61** | **0.92** | **0.98** | 0.15 |
| - before the kill, and the client's first reconnection | 0.28 | 0.88 | 0.39 | 0.25 | 0.80 | 0.52 | |
| - the client's further attempts | 0.00 | 1.99 | 1.67 | 0.00 | 0.00 | 0.00 | |
| - the worker's reconnection, beyond that | 0.05 | 2.19 | 0.46 | 0.00 | 0.29 | 0.13 | |
| - routers: takeover, journal and write | 0.74 | 1.55 | 0.82 | 0.27 | 0.60 | 0.33 | |

As above, this table has only the streams whose longest stall was that fault's, so its p99 differs from the report's.

| From the fault until all of a router's stalled streams had a token, s | Half of the routers | 90% | The last | The long tail |
|---|---|---|---|---|
| The kill: run 8; run 9 | 3.29; 0.84 | 3.93; 0.97 | 5.73; 1.25 | 1.80; 0.29 |
| A loss in the storm | 1.48; 1.05 | 3.58; 1.45 | 3.63; 2.31 | 0.05; 0.86 |
| A loss in the burst | 1.70; 1.69 | 1.97; 1.97 | 2.17; 2.60 | 0.20; 0.63 |

| The routers' cores, by machine | Computing | In the kernel, mostly sending and receiving | Waiting for the disk | Stolen | Idle until the next tick or input |
|---|---|---|---|---|---|
| Run 8 | 40 to 56% | 22 to 27% | 1 to 2% | 0 to 4%, and 10 and 24% | 12 to 35% |
| Run 9 | 41 to 59% | 21 to 24% | 1 to 2% | 0 to 7% | 16 to 36% |

The ledger's primary was 63% idle in both, and at least 44% in every sample.

**Why the last ones were last:**
- **Run 8's kill: a follower without headroom.** The stall followed the time of the election.

  | Successors, of eight | Elected after, s | Half of their streams had a token after, s |
  |---|---|---|
  | Two | 0.07 | 0.59 to 0.65 |
  | Four | 0.30 to 0.38 | 1.07 to 1.19 |
  | Two, on machines with 13 and 17% idle time | 1.26 and 1.98 | 2.7 and 3.2 |

  The last two were the followers of one dead process. One of them had loop passes of 0.12 to 0.37 s, and logged the death only after 1.2 s. The other knew after 0.04 s, but needs that one's vote.
  The killed router's machine also dropped 2,900 packets then. In run 9 the three successors were elected after 0.10 to 0.30 s.
- **Run 8's other tails: a starved machine.** It lost 24% of its time, and had 81% of the slowest 1% of the unaffected streams. Half of the rejections fell into the 30 s in which it was first judged slow, and a fifth followed the kill.
  It and one machine with a slow CPU had all the late load processes. Eleven routers had a storm p99 of 0.78 to 0.89 s.
- **Run 9: moved load, once more.** One machine had slow episodes without any stolen time. Its processes were [judged slow](slow-routers.md) at 146 and 171 s, and sent their clients and workers away. Those ran on the same machine,
  so it sent up to 59,000 packets/s instead of 12,000, dropped 98,000, and stayed slow until the load ended. It had the late load process, and its clients had 99% of the silences. No other router was judged slow under load.

### The killed router, against 0.6.0
This is `storm-with-router-crash` at scale 0.25 until 75 s, with TLS, SQLite and default settings, on eight routers of two processes: 37,500 tokens/s for each. The versions ran alternately, 0.6.0 (d54c403b) first.
The first three seeds had one set of machines and 6c422990, and the others a second set and 89eedfa3. An asterisk marks an invalid run.

| Seed | Stall p50 / p99, s: 0.6.0 | New | Refused, %: 0.6.0; new | Unaffected p99, s | Storm p99, s | Latency p99, ms | First token p99, s | µs per token |
|---|---|---|---|---|---|---|---|---|
| 7201 | 0.76 / 0.97 | 0.64 / 1.00 | 0; 0 | 0.36; 0.39 | 0.93; 1.04 | 207; 228 | 3.17; 2.87 | 17.7; 17.4 |
| 7202 | 1.06 / 1.36\* | 0.63 / 1.16 | 0; 0.07 | 0.70; 0.45 | 1.24; 1.06 | 298; 215 | 3.17; 2.94 | 17.3; 17.0 |
| 7203 | 0.74 / 1.03 | 0.75 / 1.29 | 0; 0.34 | 0.36; 0.44 | 0.97; 1.09 | 207; 222 | 2.89; 2.90 | 16.3; 18.1 |
| 7204 | 0.78 / 1.05 | 0.75 / 1.04 | 0; 0 | 0.33; 0.28 | 1.25; 1.00 | 181; 143 | 2.71; 2.73 | 18.1; 17.3 |
| 7205 | 0.68 / 1.03 | 0.69 / 1.16 | 0; 0 | 0.29; 0.36 | 0.95; 0.93 | 140; 181 | 2.75; 2.77 | 15.8; 17.2 |
| 7206 | 1.18 / 2.11\* | 0.86 / 1.46\* | 0.35; 0.09 | 1.28; 0.50 | 2.06; 1.42 | 686; 236 | 4.17; 2.91 | 17.9; 18.5 |

**The target of 0.6 / 1.1 s is missed, and at this density the new version is not measurably better.** Over the four valid pairs its mean is 0.71 / 1.12 s, against 0.74 / 1.02 s.
In the three invalid runs one machine lost 19 to 38% of its time. The two of 0.6.0 had 10 and 244 late keepalives, and dropped packets. No other run had a violation. Discarded worker time was 9 to 10% and the mean answer 16.6 to 16.9 s in every valid run.

Two more runs had this set-up and no pair. One of ff2a9913 was valid, with 1.16 / 1.36 s and two late keepalives on a machine that dropped packets. One of 6c422990 recorded the routers' messages. It was invalid, with 1.21 / 4.60 s,
4.7% refused and 1,441 late keepalives, nearly all on a machine that lost 53% of its time and moved its load away.

### One open segment or two
The same set-up ran 85dba9d9 until 70 s, on two sets of machines that were not screened. Each set alternated between the two variants. We wrote this question down only afterwards.

| Machines; seed | One: stall p50 / p99, s | Two | Refused, %: one; two | µs per token | Late keepalives |
|---|---|---|---|---|---|
| X; 7301 | 1.72 / 12.3\* | 0.72 / 1.37 | 4.5; 0.16 | 20.5; 20.2 | 560; 0 |
| X; 7302 | 0.88 / 1.60 | 1.12 / 2.11\* | 0.50; 2.9 | 18.5; 21.1 | 0; 1,103 |
| Y; 7301 | 0.77 / 1.19 | 0.70 / 1.24 | 0.29; 0.28 | 20.2; 21.0 | 0; 0 |
| Y; 7302 | 1.14 / 4.12 | 0.69 / 2.03 | 1.4; 1.2 | 20.5; 20.9 | 0; 126 |

The [choice of one segment](takeover-latency.md#one-segment-or-two) was made before the runs with seed 7302 had ended. **The valid runs lean the other way for the stall:** two segments had a median of 0.69 to 0.72 s, and one had 0.77 to 1.14 s.
Two cost 2 and 4% more CPU time in the valid pairs. The machines' noise is as large as these differences, so the question is not settled.

The 126 late keepalives were in a valid run. They came 12 to 14 s after its start, nearly all for the clients of a machine that then dropped 6,500 packets. In the first invalid run, about 125 resumes also got no header for 5 s after the kill.

### What stands in the way now
- **A takeover needs idle time that 64 cores do not have.** Even a successor that is elected within 0.1 s needs 0.5 to 0.65 s for half of its streams. An election that is still running when the resumes arrive takes much longer: in a recorded run
  its seven or eight messages took 30 to 120 ms each, against about 10 ms for the votes before them. The clients' own round trips put the p99 at 0.6 s or more.
- **Both followers must have headroom,** because each needs the other's vote and acknowledgement.
- **The test network turns a slow router into a lossy one.** Its clients must share its machine, so moving them away costs that machine more than keeping them. Every violation of runs 7 and 9 that we traced was a client on a machine that dropped packets.
  That is a correlation: no run had the clients on separate machines. The next run should have 32 routers and `min_shedding_busy_ratio = 1`.
- **The worst machine decides validity, and screening does not always find it.** In the recorded run, the fastest of 13 screened machines lost 53% of its time a minute later.
- **Added latency** was 132 to 139 ms at p99 even on the best routers.
