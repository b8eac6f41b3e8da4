# Two followers for each process, and a faster takeover

## Problem
A busy process kept four segments open, so that [four survivors would share its streams](cells.md#after-a-routers-failure). That cost four
followers and about seven entries in every tick. One open segment [saved 8 to 9% of a router's CPU](cheaper-routers.md#two-followers-for-each-process), but the median
stall of a killed router's streams rose from 0.8 to 1.0 s. We assumed that the single successor lacked the CPU to resume 1,000 streams.

## Where the time went
Five real routers at scale 0.03 logged every frame and sampled their stacks through a kill. The successor of 374 streams used only 0.19 CPU seconds more than
the other survivors, of which 0.045 s were to resume the streams. But it led only after 0.15 s, and a reader then needed six passes through its event loop.

So few routers hide what frames cost, so `python -m benchmarks.takeover` kills one process with 1,000 streams among 48 simulated ones. They are 60% busy, and pay 100 µs for a frame
and 25 µs for a message. There **the election took 0.6 s.** The dead process's clients and workers reach every survivor, and each asked all members, again and again. Both candidates got
5,000 useless messages in 1,500 frames a second, and each of the election's eight steps waited 0.1 s behind them.

After the election, the leader answered every frame with one of its own, and sent or received over 4,000 in the first second.

## Changes
| Change | Why |
|---|---|
| A link reset sends the pre-vote at once. | The election ends before most searches begin. |
| A search asks only the leader, if that has answered or announced itself within 0.5 s. | The remaining follower, on which every commit waits, stays idle. No probes and no queries for the members are sent. |
| Such a reader sends its [check for a deletion](deletion-lookups.md) in the same frame. | It saves a round trip through the busy leader. |
| A process with a tick replies once to all frames of one pass of its event loop. | The busier the leader is, the more replies share a frame. |
| Consecutive batches of relayed runs are merged. | Each stream's backlog was a batch, at 45 µs. |

| Simulated, seeds 11 to 13 | Stall p50, s | p99 | Frames of the busiest process in the first second | Of the whole cluster |
|---|---|---|---|---|
| Before, four segments | 1.25, 1.19, 1.24 | 1.33, 1.31, 1.37 | 3,500 to 3,800 | 13,100 to 13,500 |
| Before, one segment | 1.49, 1.49, 1.32 | 1.56, 1.61, 1.59 | 3,200 to 4,300 | 7,700 to 8,200 |
| **All changes, one segment** | **0.81, 0.86, 0.76** | **1.01, 1.06, 0.98** | 2,400 to 2,500 | 4,500 to 4,800 |
| - without shared replies | 1.14, 1.17, 1.10 | 1.27, 1.26, 1.26 | 4,200 to 4,600 | 6,600 to 6,900 |
| - without known leaders, and so without the early check | 0.96, 1.04, 0.89 | 1.14, 1.11, 1.11 | 2,800 to 3,100 | 6,100 to 6,600 |
| - without the early check | 0.86, 0.91, 0.81 | 1.11, 1.10, 1.04 | 2,600 to 2,900 | 4,800 to 5,000 |
| - without the immediate pre-vote | 0.82, 0.86, 0.96 | 1.06, 1.06, 1.05 | 2,400 to 2,500 | 4,600 to 6,100 |
| - without merged runs | 0.84, 0.89, 0.77 | 1.01, 1.04, 0.97 | 2,400 to 2,500 | 4,500 to 4,800 |

**More successors no longer helped,** in a model that [charged messages too little](takeover-work.md). With all changes and processes that were 70% busy, two seeds had a median stall of 0.89 and 0.92 s with one segment, 0.98 and 1.04 s with two,
and 0.92 and 0.95 s with four (commit e4b56a5d, whose benchmark has `--open-segments`). Each successor talks to every process whatever its share of the streams, and
two successors are each other's only follower. So the code for several open segments is deleted.

The one successor is still saturated for most of a second. Afterwards it is 76% busy instead of 63%, until the relayed streams end. The model does not charge it for leading their tokens.


A router's four processes have eight different followers, and their successors are on four machines. **Two zones are the exception:** among 16 routers, a quarter then have all successors on one
machine and a quarter on two, and among 24, a quarter have them on two. That machine's network would carry all of the takeovers. It was not measured.

## On real routers
Sixteen routers with TLS ran a shortened `storm-with-router-crash` at scale 0.18 on a 32-vCPU AMD EPYC virtual machine, alternately, with a stack sampler in each.

| Seeds 3301 to 3303 | Routers, µs per token | Frames of entries and acknowledgements received per second | Journal messages |
|---|---|---|---|
| f2359971, four segments | 28.6, 26.4, 26.1 | 203, 217 (two runs) | 489, 505 |
| 66e472fd, one | 24.9, 23.9, 23.2 | 127 (one run) | 127 |

**The instrument spoiled these runs' stalls.** It forked and wrote its samples on each router's own core at about the time of the kill, because 16 routers started later than we had assumed. The killed
router's streams had a p99 of 3.0, 1.5 and 2.0 s before, and 1.2, 0.87 and 2.8 s after. One run of f2359971 had 27 violations, all silences in the same second, 2 s before the kill.

## Entries between ticks
On 16 real routers in a storm, a process then still received 66 frames of entries a second, where two leaders and 20 ticks explain 40. By that profile a frame cost 0.3 ms at its two
ends and a log write 0.35 ms, so each further entry costs the three members over 2 ms. The simulator named their causes, among eight processes with 170 workers each:

| Per process and second in the storm, seeds 1 and 2 | Entries | Log writes | Frames sent |
|---|---|---|---|
| Before | 31.0, 28.7 | 48.6, 41.7 | 226, 211 |
| The proposal waits for the peers that relayed runs two ticks ago, instead of one | 25.6, 25.5 | 37.1, 36.0 | 210, 199 |
| And local runs ask for an entry between ticks only if they end a wait | 23.1, 23.8 | 29.6, 31.6 | 187, 184 |
| Dropped: renewals of groups also wait up to a tick for another frame | 23.1, 23.8 | 29.6, 31.6 | 183, 179 |

With [alternating reads](alternating-reads.md), a peer's runs come in every second tick. So it was never awaited, each of its frames caused an entry, and a `NoRuns` followed
in the next tick. And a connection that is read at once for one stream's handoff also carries its worker's other streams, each of whose tokens caused an entry.
The renewals' four frames are not worth a tick of each lease's margin.

## Not built
| Option | Why not |
|---|---|
| Moving the dead process's workers and clients to the successor, so that relaying ends | It would then carry twice the sockets, which cost far more than relaying. The relayed streams end within about 15 s, and new ones are local. |
| The leader delays its answer to `Subscribe` until it has confirmed its leadership | It saves one more frame, but `Unsubscribe` could overtake the subscription. |
| Only one search for each segment while it has no leader | An ended stream needs no leader, and would wait behind the others. |
| Reading all workers that relay to one leader in the same tick | It would save up to half of the 45 frames of runs, about 1% of the CPU by calculation. But a worker's send window would be wrong for a moment after each handoff. |
| Half as much gossip in small clusters | Under 1% by calculation, for older loads and less margin in the detection of failures |
| The leader keeps the runs of streams without a reader | It saves the round trip to the registry, but is a second copy of the run history beside the fence. |
