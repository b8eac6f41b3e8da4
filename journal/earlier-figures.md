# Figures of releases 0.2.0 to 0.4.0

These runs were the manual's figures until 0.4.0. They are the baselines of later work, and show how the cost of a token moved:
it fell by a quarter in 0.3.0, and the bug fixes of 0.4.0 took back 11 to 15%.

Unless a section says otherwise, a run used TLS, default settings, Python 3.14 and commit 2b64cd6, and it was valid and had
no violation. The machines were 8-core AMD EPYC virtual machines on shared hosts, whose speeds differ by up to a factor of two.

## The peak

This is the whole of `game-release-with-router-crash` at scale 1: 30,000 workers and 4,000 requests a second. There were
32 routers of three processes, each on its own machine, and three 4-core machines for the PostgreSQL ledger. One router is
killed during the storm and restarts 15 s later.

The test network cannot carry all the traffic, so **each router's clients and workers ran on its own machine, on the other
five cores**. Replication, the ledger and the killed router's clients and workers crossed the network.

| | The peak, two of three seeds | Half of it | Target |
|---|---|---|---|
| Commit | 2b64cd6 | 8bfecc2 | |
| Tokens/s; streams | 2.36 million; 1.43 million | 1.17 million; 339,000 | |
| Violations, interruptions, unplanned exits, rejections for overload | 0 | 0 | |
| **Storm stall p99** (streams) | **0.894, 0.914 s** (3,700, 3,800) | **0.883 s** (1,410) | 0.9 |
| Storm stall p50 | 0.36, 0.38 s | 0.47 s | |
| Burst stall p99 | 1.66, 1.63 s | | 1.6 |
| The killed router's streams, stall p99 | 1.06, 1.14 s | 0.92 s | 1.0 |
| Unaffected streams, stall p99 | 0.33 s | 0.30 s | 0.3 |
| Time to first token p99 | 3.03, 3.01 s | 2.61 s | 2.8 |
| Added latency p50 / p99 | 78 / 188 ms | 66 / 148 ms | p99 100 |
| Mean stream duration | 17.3 s | 16.6 s | 16.7 |
| Worst 5 s of throughput at the storm's start | -15% | -8% | -8% |
| False handoffs per 1,000 streams; discarded worker time | 2.7, 2.8; 5.8% | 2.7; 8.1% | 4; 11% |
| Server CPU per token | 29.2, 28.9 µs | 28.6 µs | |
| Largest router process | 292 MB | 273 MB | 300 |

**The third seed collapsed:** its ledger fell behind, and no stream was accepted after 262 s. The
[fix](ledger-overload.md) has no valid run at the peak.

The second column is one run on 16 such routers, which ended at 170 s, before the burst. Only it paces standbys, as the
current code does. [The journal](scale-runs.md#the-peak-with-paced-standbys) has the other runs, including those that failed or were invalid.

### Other workloads

Three routers of three processes at scale 0.094, with SQLite, on commit 8bfecc2. `standby-slots` ran on ec40791 with Python 3.11,
on one 32-core machine. A p99 over a few hundred streams is uncertain, and a smaller fleet notices a storm later.

| Workload | Affected streams per run | Their stall p99 in each run, s | First token p99, s | Mean stream duration, s |
|---|---|---|---|---|
| `evening-peak`, until 120 s | | | 2.6 | 14.8 |
| `standby-slots`, until 180 s | 340 | 0.65, 0.70, 0.79 | 2.7 | 19.1 |
| `third-lost`, which refuses 6% of the requests | 1,680 | 3.74 | 2.8 | 16.8 |
| `long-contexts` | 140 | 2.66, 3.26 | 19.3 | 22.3 |

**Warm standbys have a cost.** In simulation they shorten the storm's p99 from 1.2 s or more to 0.88 s, and make every answer 11% longer
while the storm lasts. [The journal](standby-cost.md) has the points in between.

## CPU and latency

```sh
nobleflow bench workloads/evening-peak.toml --tls --scale 0.047 --duration 65 --warmup 35 --server-cpus 5-7
```

That is 36,000 tokens/s on each of three routers. Release 0.2.0 and commit 5bc6e81 ran three times, each under
its own load generator. The four clusters ran side by side on one 32-core machine, and changed cores in each round.

| | Server µs per token | Added latency p99, ms |
|---|---|---|
| 0.2.0 on Python 3.11 | 20.3, 20.9, 22.8 | 99, 101, 113 |
| **Python 3.14** | **15.7, 16.8, 16.7** | 88, 87, 89 |
| 0.2.0, through Chat Completions | 21.2, 21.7, 22.6 | 101, 101, 106 |
| Python 3.14, through Chat Completions | 16.3, 16.5, 17.0 | 89, 89, 90 |

Release 0.4.0 verifies readers and keeps more in the journal. Commits 10de535 (0.3.0) and ed25a55 ran alternately, three times
each, with Python 3.11 on an otherwise idle 32-core AMD EPYC machine. `game-release` (`--duration 105 --warmup 60`) ran beside `evening-peak`.

| | 0.3.0 | ed25a55 |
|---|---|---|
| `evening-peak`: server µs per token | 17.0, 15.0, 14.6 | 16.3, 17.2, 17.9 |
| Added latency p99, ms | 89, 84, 84 | 87, 88, 90 |
| First token p50, s | 1.09, 1.09, 1.08 | 1.08, 1.09, 1.10 |
| First token p99, s | 2.63, 2.59, 2.61 | 2.57, 2.62, 2.63 |
| `game-release`: server µs per token | 17.1, 17.1, 16.3 | 18.2, 18.9, 20.7 |
| Added latency p99, ms | 90, 90, 90 | 90, 92, 123 |
| Storm stall p50, s | 0.49, 0.49, 0.45 | 0.43, 0.48, 0.49 |
| Longest storm stall of 43 to 58 streams, s | 1.40, 1.17, 1.15 | 0.98, 2.94, 1.22 |

The median CPU per token is 15% and 11% higher. The host was busier during the third run of ed25a55. The cause of the stall
of 2.94 s is unknown.

In plaintext, in another series against 0.2.0, a token cost 11.6 to 12.3 µs, against 12.9 to 13.4. A request costs
[2.4 to 2.8 ms](cpu-per-request.md) with its handshake, which is part of these figures.

Half of a router's time goes to sending and receiving on its clients' and workers' sockets.
[The journal](token-path-budget.md) has the profile. At low load nothing is batched: `low-load` had a median added latency
of 2.2, 3.5 and 6.1 ms on three machines.

At the peak the routers write 128 bytes to disk for each token, all three copies included.

### The loss of a zone

`storm-with-zone-loss` at scale 0.06. Nine routers of one process and three ledger nodes stood in three zones, and the
clients and workers on six other machines, each of two or three cores. One zone silently loses power for 30 s. One run each, of commit c9edd09:

| Round trip between zones | Stall of the zone's streams, p50 / p99, s | Kept their worker | Added latency p99, ms | Violations |
|---|---|---|---|---|
| 3 ms | 1.93 / 2.35 | 99.9% | 291 | 0 |
| 20 ms | 1.83 / 2.87 | 100% | 318 | 0 |

## Other figures of 0.3.0

Side paths: 0f90719, and 2b64cd6 for the empty disk. CPU against Dynamo: 5bc6e81. The storm against Dynamo: ec40791. Router failures and
the restart of all routers: 2b64cd6.

### Router failures

`router-stalls` at scale 0.02, with five lightly loaded routers on one machine. Each cell has the p99 stall of three runs,
over 130 to 1,000 streams each. The clients hedge as ours do. A client that does not hedge waits for its idle timeout after a
pause or a power loss.

| Fault | Stall p99, s |
|---|---|
| None | 0.28, 0.27, 0.28 |
| A router is killed | 0.61, 0.60, 0.61 |
| A router pauses | 1.75, 1.79, 1.92 |
| One-way partition | 1.46, 1.62, 1.65 |
| One router is cut off | 1.62, 1.80, 1.62 |
| Nearly half are cut off | 2.48, 2.33, 2.55 |
| Drain | 0.30, 0.50, 0.39 |

In `storm-with-partition`, nearly half of nine routers are cut off during a storm, and the clients do not hedge. Three runs
[on a busy machine](failover-phases.md) had a p99 stall of 5.4, 4.1 and 5.5 s. Most of it is those clients' retries at random routers.

When one of three zones silently loses power (`storm-with-zone-loss` at scale 0.06, nine routers), its streams stalled for 2.4 s at p99 with
3 ms between zones, and for 2.9 s with 20 ms, in [one run each](earlier-figures.md#the-loss-of-a-zone).

### Restart of all routers

```sh
nobleflow bench workloads/full-restart.toml --tls --scale 0.0235 --server-cpus 5-7
```

Three routers with about 430 streams each are killed, and start 2 s later. On three machines the p99 stall was 5.0, 5.2 and
5.6 s, the downtime included. When the routers share their CPUs with other work, it can reach 7 s. That cluster is 70 s old. Clusters
that had run for 6 to 11 minutes, with more open segments, [stalled for 5.6 and 6.8 s](reconnect-storms.md#an-old-log) on a busy machine.

### Side paths

`python -m benchmarks.side_paths resume prompts empty-disk handshakes`, one run. **Gap** is the effect on other users: the
longest wait between two of their tokens.

| Operation | Takes | Gap, ms |
|---|---|---|
| None | | 31 |
| Read a finished stream of 600; 32,000; 130,000 tokens | 4; 58; 230 ms | 25 |
| The same through the Responses API, which always starts at the first token | 7; 131; 614 ms | 59 |
| Read 48 streams of 32,000 tokens at once; through the Responses API | 0.7; 2.5 s | 44 |
| Accept a prompt of 32,000 tokens; 48 of them at once | 25; 606 ms | 40 |
| Copy 10,000 finished streams to a router with an empty disk | 5.5 s | 30 |
| Answer 3,000 TLS handshakes at once | 1.2 to 1.4 s | 96, against 83 without them |

### Other routers

One client reads 1,200 plaintext Chat Completions streams at 40 tokens/s from each system, which has four cores of a 32-core
machine. Every event has one token, so Nobleflow runs with a tick of 20 ms instead of 50. Its figure includes
three PostgreSQL ledger nodes, which take 7 µs.

| System | µs per token, three rounds | Series |
|---|---|---|
| Nobleflow | 41.7, 37.1, 45.8 | Alternating with Dynamo, while other work ran on other cores |
| Dynamo with migration, without its etcd | 71.8, 70.5, 75.6 | |
| sglang-router | 28.8, 31.5, 31.1 | Another series, in which Dynamo took 74 to 77 |
| nginx | 25.5, 24.9, 25.3 | The same |

`benchmarks.peers.storm` gives Nobleflow and Dynamo the same requests and 450 workers, of which a tenth vanish. Over
seeds 101 to 104 on a 32-core machine, in plaintext ([method and more seeds](peer-comparison.md#stalls-with-valid-runs-of-dynamo)):

| System | Affected streams | Their stall p50 / p99, s | Unaffected streams' stall p99, s |
|---|---|---|---|
| Nobleflow on Python 3.11 | 377 | 0.55 / 1.33 | 0.25 |
| Dynamo | 354 | 1.60 / 7.86 | 1.59 |
