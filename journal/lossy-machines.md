# A machine that loses packets

## Problem

At [the peak](peak-on-16-routers.md), one starved machine dropped packets, and the streams of all other routers stalled longer. It ran a router and a sixteenth of the workers.

`python -m tests.simulation.fleet storm:game-release --scale 0.025 --routers 8 --duration 90 --lossy-machine --seeds 1 2` reproduces that with the production code. The first machine's link loses 3% of the frames, and 30% of
their retransmissions, which follow after 0.2, 0.6, 1.4 and 3 s. Half of its workers start on other routers. Its CPU is not slowed. The figures are those of **the seven other routers' streams.**

| Rows are cumulative | Unaffected p99, s | Of about 7,500, above 0.9 s | Storm p99, s | False handoffs | Duration, s |
|---|---|---|---|---|---|
| No packet loss; seed 1, and all eight routers | 0.25 | 0 of 4,361 | 1.29 | 12 | 17.5 |
| Before | 1.60 | 285 | 2.57 | 297 | 18.8 |
| Changes 1 to 3, with first constants; seed 1 | 0.89 | 37 of 3,845 | 1.93 | 43 | 18.8 |
| And a first form of change 4 | 1.26 | 97 | 2.36 | 99 | 19.0 |
| **All, as built** | **0.76** | **53** | **1.82** | **75** | 18.9 |

These seeds were also used to choose the constants. **The harm is a fifth of what it was, and not gone.**

## Causes and changes

We listed every slot that the slowest streams had been granted.

1. **The other routers learned little about the lossy workers.** A gap was ignored while any peer's frames were late, and the lossy router's always were. Now only this process's own lateness excuses one.
2. **Gaps counted too slowly, and only for new streams.** Their rate was averaged over up to 30 minutes, and its cost was capped below the discount of an empty worker. Two gaps within
   about 20 s now suffice. Handoffs and standbys pay too, because the avoided workers are idle and would otherwise get all of those.
3. **The lossy router's pool looked empty,** so its neighbors sent it new streams, standbys and handoffs. A peer whose frames were late in three recent reviews is now asked only when no other pool has a slot.
4. **The worst workers had no history.** After 1.2 s of silence a worker changes its router, and arrives empty and unknown. Its `Hello` now says that it follows a timeout, which counts as two gaps.
   A router's pause marks its workers too, for 14 s. A worker that conceals it gains only what it had before.

## What remains

- This fleet is nearly full during the storm, and the lossy machine has an eighth of it. Requests that find no other slot still get its workers, which is better than a refusal.
- A false alarm widens a worker's margin, so most delays of 0.2 s are never counted as gaps.
- Streams that were running when the loss began stay on their workers.
- One late peer still raised the timeouts for all peers, until [slow routers](slow-routers.md) were recognized.
