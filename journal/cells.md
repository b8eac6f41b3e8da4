# Cells: a process's cost in a large cluster

## Problem

At a2b7f68, 32 machines carried the peak with TLS as eight clusters of 16 processes, and not as one of 128. Before any fault,
the single cluster's cores were 70% busy against 62% when calm, and 83% against 72% in the storm, with twice the packets.
In the simulator, a process with 540 streams sent 779 frames a second in the storm among 64 processes, and 345 among 8.

A frame costs about 100 µs at each end, whatever it holds. So the cost follows the number of *peers* in a tick, and load
sharing, outbidding and borrowing chose theirs from the whole cluster.

The simulated figures below are from `python -m benchmarks.cluster_scale`, with one seed each, and are per process and
second. With 280 workers a process leads 620 streams when calm and 675 in the storm. "Busiest" counts received frames too.

## Disjoint cells or overlapping neighbors

Both start from one ring, on which zones and routers take turns. A process takes its followers from its neighbors, and shares
load, standbys and offers with them. Any other pool is asked only when they have no slot, by what [gossip](gossip-topology.md#1024-processes) advertises.

- **Disjoint cells** (commit 1a47092, removed by the next) cut the ring into parts of 8 to 15.
- **Overlapping neighbors** are the three live processes on each side.

| 64 processes, 280 workers each, 60 ms tick | Cells | Overlapping |
|---|---|---|
| Frames: calm / storm / 2 s after a kill | 292 / 462 / 726 | 278 / 441 / 713 |
| Streams of the busiest survivor, against the mean | 1.25 | 1.25 |

Three clusters of ten machines with three processes each then ran `storm-with-router-crash` at 700,000 tokens/s, once with
each variant of 7f9b2c1, in different orders. No run had a violation or a rejection. They were valid by an earlier, looser
formula for the load's lag.

| | Server µs per token | Storm stall p99, s | Killed router's streams, p99, s |
|---|---|---|---|
| Overlapping | 27.5, 29.2, 28.4 | 0.93, 0.99, 0.91 | 1.11, 1.26, 1.08 |
| Cells | 26.7, 27.8, 27.7 | 1.07, 1.02, 0.88 | 1.17, 1.15, 1.04 |
| Overlapping, with two open segments | 26.8, 27.3, 26.9 | 1.17, 1.03, 0.95 | 1.28, 1.26, 1.13 |

**The measurements do not decide it.** Cells took 2 to 5% less CPU in all three clusters, although they send more frames
in the simulator. We have no explanation, and three runs do not rule out chance. Their storm tail was longer in two.
Overlapping neighbors stay for their structure: every process has six at any size, where a cell has 7 to 14, and a dead
one is replaced by the next, where a cell that loses a zone stays a third smaller. The CPU figure deserves more runs.

With two neighbors on each side, 16 processes sent 340 frames in the storm instead of 385. The storm's p99 was 3.3 s
instead of 1.4, but of only about 165 streams. Three on each side make a pool of 1,600 workers at 128 processes.

| Frames: calm / storm | 16 processes | 64 | 256 | 1,024 |
|---|---|---|---|---|
| 280 workers each, 60 ms tick | 289 / 407 | 278 / 441 | | |
| 40 workers, 30 ms | | 170 / 344 | 182 / 343 | |
| 10 workers, with the 60 ms tick forced on | | 134 / 165 | | 135 / 171 |

The first row takes 45 minutes at 64 processes, so the larger clusters ran only with less load. **Most of the fall from
779 is the longer tick:** 8 processes sent 575 frames in the storm at 30 ms, and 395 in a later build with 60 ms and the pacer.
The neighbors remove
the growth. With 40 workers there was little to remove: 64 processes sent 359 frames before.

**Small pools may pay for it in the tail.** With 40 workers each, the storm's p99 was 1.17 s before (107 streams), and then
1.53 s among 64 processes (70 streams; 1.12 s of 99 with cells) and 1.62 s among 256 (332). With 10 workers it was 3.5 s among 1,024 (331).
Slot acquisition was rewritten in between, and the samples are small. With 280 workers it was 0.97 s (655).

## After a router's failure

The first run of the peak with neighbors as followers collapsed. The killed router's clients and workers reconnected everywhere, the
new leaders exchanged a frame with all 92 processes in each tick, and their machines ran out of packets.
**Wrong guess:** that the mean over processes mattered. The ring then had the routers in the same order for every process
index, so all successors sat on four machines. [Overload](overload.md) has the other half of the repair.

| Change | Gain by itself | Cost |
|---|---|---|
| A link reset advances only the streams with a job at that peer, and a failed redial none. A dead peer is no longer probed, which had kept it failing for ever. | Resets took 2.3 µs per token after a kill at the peak. They now cost one comparison per stream, once. | |
| A busy leader deals its streams to four open segments, each with another first follower, which wins the takeover. | Busiest survivor 1.25 times the mean instead of 1.9. Below 200 streams there is one segment, and it is still 1.7 to 2.2. | Four followers instead of two: 227 calm frames instead of 157, and 3 to 7% of CPU in the table above. `MAX_OPEN_SEGMENTS = 2` takes that back, and had the longer storm tail in all three clusters. It was [later removed](two-followers.md). |
| The routers' order rotates from one process index to the next. | Among 24 or 32 routers of four, the successors are on at least eight machines instead of four. | More pairs of machines share a segment. With 16 routers, a few have only 14 distinct successors. |
| A process's workers keep their spare connections on about 16 processes. Together, a router's processes still cover many. | A new leader gets runs from 16 peers instead of all. Not measured alone. | Those 16 get a quarter more workers. |
| The pacer (`router/core/pacing.py`): at most 300 token frames to non-neighbors, and confirmations of leases ride in other frames. | After a kill among 64: mean 970 to 713 frames, busiest process 3,368 to 2,174, busiest router 9,489 to 6,538. Storm: 473 to 441. | With more than 18 such peers, their tokens wait up to three ticks. |
| Rebalancing moves the latest arrivals, only as many as are lacking, and none while workers still connect. | A restarted router gets its own workers back. Not measured alone. | Busy workers move too, and their tokens are relayed. |

Redirecting clients to the leader was not built: behind a load balancer or `SO_REUSEPORT`, no URL names a process.

## Other traffic that went

| Change | Gain |
|---|---|
| Entries stood in for a heartbeat for 50 ms, so at a tick of 60 ms heartbeats and their answers took frames of their own. It is now 75 ms, and the remaining ones wait for the tick's frame. | 225 calm frames to 152 with four followers. The tables above are from before this change, except for 227, 157, 340 and 385. |
| A worker gets a new `Welcome` only if its spare's router has left, or a fifth of its list is outdated. | Among 32 routers, a failure concerns the workers whose spare was there, and a return none. Before, each reached every worker. |
| Quarantines travel in the gossip's frames. | No link is opened for them. |

## What still grows

On machines, 128 processes sent 3,760 packets a second per machine when calm, and 16 sent 2,960. The simulator now counts the frames
to non-neighbors apart. The full load would take it about ten hours at 1,024 processes, so `--workers 10 --emulated-workers 280` keeps what
causes frames (the tick, four open segments and the number of resuming clients) and drops most other streams. One seed each, at
c268c84; the first row is from just before it.

| Processes | Load | Frames: calm / storm | Of the storm's, to non-neighbors | Links opened in the storm |
|---|---|---|---|---|
| 16 | Full, 610 to 660 streams | 207 / 344 | 60 | 0.0 |
| 64 | Full, 620 to 670 streams | 221 / 365 | 101 | 1.7 |
| 16 | Emulated | 214 / 258 | 59 | 0.1 |
| 128 | Emulated | 232 / 295 | 105 | 2.7 |
| 1,024 | Emulated | 232 / 303 | 113 | 4.2 |

The emulation matches the frames to non-neighbors. It has too few to neighbors, because it has few standbys, but a process has six neighbors
at any size. So **1,024 processes would send about 376 frames in the storm:** 263 to neighbors, as 64 do at full load, and 113 to others.

Nearly all growth comes from clients that resume. They reach an arbitrary process, which needs a frame per tick from the leader. Among 16
that is a neighbor almost half of the time, and among 128 hardly ever, so the cost has an upper limit and 128 is close to it.
Such frames go one way, so each probably also costs a TCP acknowledgement. Gossip stays at 16 frames, and only [its bytes grow](gossip-topology.md#1024-processes).

| Option, at 128 processes | Gain | Outcome |
|---|---|---|
| The echo of a delay probe waits for the next renewal | 3 frames | Kept |
| A resume first asks only the segment's first member | 5 to 8 frames to non-neighbors, and 1.2 links instead of 2.7 | Built and dropped. A killed router's streams then ask the dead member first: their median stall rose from 0.24 to 0.30 s. |
| Tokens go to non-neighbors in every second tick | About 25 frames, on paper | Not built. It holds tokens back beyond the 100 ms of added latency. |
| Idle links stay open for longer than 10 s | Most handshakes, on paper | Not built. The open links would grow with the cluster. |

At 200 µs each, the 18 to 37 further frames of 128 processes are under 1% of a core, so they do not explain a CPU ratio of 1.08 to 1.13.
Rebalancing reads every peer's load every 2 s, and a draining process in every tick.

## Uneven clusters

`tests/simulation/router/test_uneven_clusters.py` has a neighborhood that loses half of its workers, a hot wallet, routers of 1 to 8
processes, a zone's power loss, and growth from 3 routers to 40 and back. `tests/integration/test_cluster_growth.py` also
passed once with 42 real routers. The `large` scenario passed 350 seeds, 200 of them with every process batching.

The first version of the growth test removed routers without waiting for their copies, as `nobleflow drain` does. That lost
closed segments, and showed a defect: the survivors stayed unready while they waited for holders that were gone.
