# The stall when nearly half of the routers are cut off

## Problem
The split of `router-stalls` had a p99 stall of 3.1 to 3.7 s, where 0.3.0 had 2.3 to 2.55 s. A killed router's streams had 0.7 to 0.9 s instead of 0.6.
We suspected the two followers for each process, load shifting, timeouts that stay raised, and send windows. All four guesses were wrong for the split.

## It is no regression since 0.4.0
`nobleflow bench workloads/router-stalls.toml --tls --scale 0.02 --routers 5`. The two runs of each seed overlapped on one shared 32-vCPU machine. No run had a violation.

| Seed | Split p99, s: 0.4.0 | b810bc10 | Kept their worker, %: 0.4.0 | b810bc10 | Kill p99, s: 0.4.0 | b810bc10 |
|---|---|---|---|---|---|---|
| 4101 | 3.18 | 3.13 | 85.3 | 92.9 | 0.72 | 0.76 |
| 4102, both invalid | 3.47 | 3.20 | 83.7 | 88.6 | 1.11 | 0.96 |
| 4103, both invalid | 4.13 | 4.98 | 75.3 | 82.9 | 1.36 | 1.15 |

The machine's load average was about 80 around the invalid runs, so their stalls say little. 0.3.0 was not run again.

## What the slowest streams wait for
In a history of seed 4101, 81 streams stalled for over 2.8 s, and each of those stalls ended with a handoff. Most began 1 to 3 s after the partition, when the stream had already resumed.
So `benchmarks.time_budget` lists them under "Stall, later in split", and not under "Stall, split".

Their workers have streams whose quorums are on different sides. Such a worker is moved to the other side, serves the streams there for a moment, and is moved back. Then it
[stays](bugs/unread-7-worker-moves-between-sides.md), by a rule that came after 0.3.0. The leaders that it has left see a detached worker, and wait 3 s for it, although their standby is often ready a second earlier.
The simulator gives the same 3.07 s ([split-1](bugs/split-1-leader-waits-for-worker-beyond-partition.md)).

The same split alone, on a young cluster, had a p99 of 1.6 s. Probably a worker's streams then share a segment. The earlier faults move workers away from their streams' leaders, and change segments' members.

**The kill's p99 is the second worst of about 160 streams.** With seed 4101, the three slowest have clients with round trips of 0.15 to 0.30 s in both versions, and a new TLS connection takes three of them.
That figure ranged from 0.66 to 0.88 s in four runs of this seed whose code differed only in partitions, or by unrelated commits.

## Options
Each had one valid run with seed 4101. Neither change was committed.

| | Split p99, s | Stalls over 2.8 s | Kept their worker, % | Workers' reconnections in 12 s; most of one worker | One router cut off: p99, s; kept, % |
|---|---|---|---|---|---|
| **As it is** | 3.13 | 69 | 92.9 | 662; 7 | 1.67; 100 |
| The worker alternates, as in 0.3.0 | 2.49 | 4 | 99.6 | 1,429; 18 | 1.76; 100 |
| A process that moves a worker first stops its reachable jobs, and reports them as lost | 3.09 | 16 | 89.2 | 466; 5 | 3.25; 88.5 |

**Alternating restores the figure of 0.3.0,** which confirms the cause. But the figure counts only a stream's longest stall, and these streams stall again at each move for as long as the partition lasts.
In the partition of 32 s that led to the rule, both sides replaced the worker.

**Stopping the jobs made a commoner fault worse.** When one router was cut off, 41 streams were handed off that otherwise keep their worker. Probably their jobs still looked reachable when the first job was found to be cut off.

Not tried: the process tells its leaders that it has sent the worker away for good, and they promote a standby as soon as it is ready. Both sides must then agree on where the worker stays, or both replace it.
It also shortens the 3 s in which a worker keeps its pay, if the partition heals at once. Placing a worker's streams only in segments with the same members would avoid the conflict, but cost placement its choice.
