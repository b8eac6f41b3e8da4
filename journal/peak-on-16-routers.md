# The peak on 16 routers

## The question
Do 16 routers of four processes carry the whole of `game-release-with-router-crash` at scale 1, with TLS and the replicated ledger? If not,
which limit comes first: the routers' cores, the load generator, the packets between machines, or the ledger?

One 32-core machine cannot answer that. The routers alone need 64 cores, and their load as many. It holds 16 processes at this density, so it shows
neither the traffic among 64 processes nor machines of unequal speed, and [both have decided earlier runs](scale-runs.md).

The smallest cluster that answers it has 16 machines of eight cores, each with one router and its share of the load, and three for the ledger.
Those get eight cores too, because the [mirrored ledger](ledger-mirror.md) fell behind in one of four runs on four.

## The answer
[Later runs](time-budget.md) divide the time into phases. **The routers' cores now carry the peak, but no run was valid, and both missed the targets for stalls, latency and rejections.** The first limits
were the hosts, which took up to half of a machine's time away, and the packets of a machine whose router was gone.

Both runs used Python 3.14 and the source of c86d4012 with an earlier form of c10451f2, the workers' send windows. The ledger was on tables. The machines were
AMD EPYC virtual machines on shared hosts, and a loop in Python took 0.59 to 1.41 s on them. Each router had cores 0 to 3, and its clients and workers cores 4 to 7.

| | Run 1: the whole workload | Run 2: until 128 s, before the kill | Target |
|---|---|---|---|
| Seed; [shifting by headroom](load-balancing.md) | 3101; on | 3102; off | |
| The worst load process was late | **32%** | **45%** | 2% |
| Load processes over that limit, of 64 | 23, on 7 machines | 18, on 5 machines | 0 |
| Most time stolen from a machine, over about 30 s | 36% | 54% | |
| Tokens/s; streams | 2,351,000; 1,428,497 | 2,332,000; 503,212 | |
| Interruptions; unplanned exits | 0; 0 | 0; 0 | 0; 0 |
| Violations, all of them a response without a keepalive | **5,744** | **951** | 0 |
| Rejected for overload | 0.23% | 1.15% | 0.1% |
| Storm stall p50 / p99, s | 0.45 / 2.96 | 0.47 / 4.40 | p99 0.9 |
| Burst stall p50 / p99, s | 0.83 / 2.30 | | p99 1.6 |
| The killed router's streams, p50 / p99, s | 2.23 / 9.89 | | p99 1.1 |
| Unaffected streams, p50 / p99, s | 0.23 / 1.74 | 0.23 / 2.42 | |
| Added latency p50 / p99, ms | 104 / 596 | 96 / 1,186 | p99 150 |
| First token p50 / p99, s | 1.42 / 4.29 | 1.47 / 4.84 | |
| False handoffs per 1,000 streams; discarded worker time | 16.9; 10.4% | 10.4; 11.5% | |
| Mean stream duration, s | 18.2 | 17.6 | |
| Relayed; redirected streams | 7.1; 6.3% | 5.2; 0.3% | |
| µs per token: routers; ledger; load generator | 19.1; 0.9; 13.4 | 19.0; 1.0; 14.0 | |
| Largest router process, MB | 332 | 299 | |

The last run of this size, [at c306333](scale-runs.md#exploratory-runs), cost 23.7 µs, kept the routers' cores 95% busy in the storm and refused 1.5%.
That was on other hosts, so it is no pair.

## What limited it
- **Not the routers' cores, but they have little slack.** In run 1 they were 66 to 84% busy before the storm, 70 to 83% in it, and 73 to 93% in the 16 s after the kill. That includes
  a part of the test network's tunnel, which takes about one core of each machine and is not pinned.
- **Not the ledger.** Its primary used a quarter of eight cores, and the standbys 7%. Four cores would have done.
- **The hosts.** Stolen time moved between machines within minutes. We replaced the worst machine after run 1, and another one, which had lost 4 to 16% before, then lost 32 to 54%.
  A starved machine's simulated workers and clients are late themselves, which no router can repair.
- **A machine whose clients and workers leave its router.** All their packets then cross that machine's one tunnel. In run 2 the starved machine sent 30,000 to 44,000 packets/s
  and dropped over 300,000, while no other dropped one. In run 1 the silences peaked from the kill until 7 s after the restart, and only 44% of the killed router's streams kept their worker.
  We take that for the same cause, but that run counted the packets of the wrong interface. By calculation, 3,750 streams and 1,875 workers need about 65,000 packets/s each way,
  twice what a kill among 32 routers caused.

**One starved machine also sets the tails of the others.** In run 2 we grouped the streams by the router that got their request:

| Routers | Unaffected stall p99, s | Storm stall p99, s (streams) | Added latency p50 / p99, ms | False handoffs per 1,000 |
|---|---|---|---|---|
| The starved one | 6.58 | 9.29 (108) | 338 / 5,486 | 37.4 |
| The twelve with the least stolen time | 1.14 | 1.82 (1,206) | 89 / 279 | 8.5 |
| The best one for each figure | 0.91 | 0.80 (92) | 77 / 165 | 6.2 |

The starved machine's workers had moved to the other routers, which gave them new streams although their packets were being lost. That is the likely cause, and was not traced. Even the best router missed the latency
target, so a tick that fits 125 ms on one machine leaves too little for a real network and 75% load.

**Packets between machines,** in run 2's storm, for a typical machine and per second: 5,800 between peers, about 3,000 on workers' connections, which we took for spares ([wrongly](kernel-boundary.md#packets)), and about 2,000 for
clients of the starved machine. Every process had links to all 60 remote ones. With shifting on, the tunnels sent 12,000 to 22,000 packets/s before the storm.

## Wrong guesses
- **That the ledger needed eight cores.** The runs that fell behind were on a busier and slower machine.
- **That shifting would absorb a slow host.** It moves a router's load, and this set-up starves the load with the router. Each shifted stream also costs both machines tunnel time.
  The runs had different starved hosts, so they do not show whether shifting helps here.

## Next
1. Let the benchmark divide one router's clients and workers between two machines, and choose the router that is killed. Then no tunnel carries more than half of them, before the kill or after it.
2. Measure the stolen time under load before a run, and replace those machines first. Give the ledger's machines four cores.
3. Send fewer packets between machines: on spare connections, and between processes that share no segment.
4. Find out, on one machine, why a starved router with lossy workers lengthens other routers' stalls.
5. Run 1 quarantined 2,125 workers for `no_progress`, against 45 in run 2. Its hung workers, about 190, do not explain that. About 85% of those fell within 30 s.
   Two suspects are untested: `record_missed_steps` has no limit on the share of unusable workers, and [a late `StopJob`](bugs/disputed-prompt-cuts-the-answer.md#a-lead-that-remains).
