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

The election lost that race because a link reset only queued the pre-vote, which left with the next tick. The first workers are back within one.

## Changes
| Change | Why |
|---|---|
| A link reset sends the pre-vote at once. | The election ends before most searches begin. |
| A search asks only the leader, if that has answered or announced itself within 0.5 s. | The remaining follower, on which every commit waits, stays idle. No probes and no queries for the members are sent. |
| Such a reader sends its [check for a deletion](deletion-lookups.md) in the same frame. | It saves a round trip through the busy leader. |
| A process with a tick replies once to all frames of one pass of its event loop. | The busier the leader is, the more replies share a frame. |
| Consecutive batches of relayed runs are merged. | Each stream's backlog was a batch, at 45 µs. |

The measurements of each change follow below.

## Not built
| Option | Why not |
|---|---|
| Moving the dead process's workers and clients to the successor, so that relaying ends | It would then carry twice the sockets, which cost far more than relaying. The relayed streams end within about 15 s, and new ones are local. |
| The leader delays its answer to `Subscribe` until it has confirmed its leadership | It saves one more frame, but `Unsubscribe` could overtake the subscription. |
| Only one search for each segment while it has no leader | An ended stream needs no leader, and would wait behind the others. |
| The leader keeps the runs of streams without a reader | It saves the round trip to the registry, but is a second copy of the run history beside the fence. |
