# What standbys cost other streams

## Problem

On the same machines, warm standbys took 0.4 s off the storm's p99 and made every answer 14% longer: 17.8 s against 15.6. The fleet's
throughput fell by 22 to 26% for five seconds when the alarm started. The aim was 0.9 s, 16.7 s and a dip of 8% together.

An earlier model in C++ had found the causes. Standbys' chunks made only 35% of the slowdown; they also held 13% of the slots, which crowded
streams into larger batches. With pools of 234, new costs gave 0.96 s at +8.3%, pacing 1.00 s at +7.8% with a dip of 4%, and a threshold of
2,750 tokens 1.08 s at +4.4%. Pools of 938 gave 0.86 s at +6.3%. Dedicated workers and a larger reserve did not help.

## The model

`python -m tests.simulation.fleet` runs the production cores, agents and generators in simulated time: four pools of 312 workers, here with
a tick of 60 ms and no hold. Its storm has eight times the usual rate of losses, and the workers return. That overstates second faults, most
of all for long contexts. It does not simulate the routers' CPU.

| With the policy of 0.2.0, pools of 234 | Storm p99, s | Mean duration, s | Without standbys, s | Discarded |
|---|---|---|---|---|
| Real machines | 0.85 to 0.92 | 17.8 | 15.6 | 7 to 9% |
| The model, two seeds | 0.87 | 17.7, 17.9 | 15.4, 15.6 | 7.6, 8.0% |

## The frontier

Two seeds and about 1,850 affected streams for each row. A p99 varies by 0.05 s between seeds.

| Policy | Storm p99, s | Over 0.9 s | Mean duration, s | Dip, % |
|---|---|---|---|---|
| The old costs | 0.90 | 21 | 17.98 | 15 |
| **Chosen: the new costs, with half the weight on decode time** | **0.92** | **24** | **17.34** | **13** |
| The new costs for streams only | 0.94 | 24 | 17.86 | 17 |
| The new costs in full | 0.96 | 25 | 17.32 | 14 |
| The same, with standbys that omit their last 0.3 s of prefill | 1.00 | 35 | 17.14 | 12 |
| The same, from `warm_standby_seconds = 0.75` instead | 1.00 | 45 | 16.89 | 12 |
| Paced, so that standbys delay at most 4% of the streams; from 0.65 | 1.05 | 37 | 17.00 | 4 |
| Paced, from 0.85 | 1.12 | 54 | 16.59 | 4 |
| No standbys | 1.37 | 187 | 15.09 | 0 |

**No policy met all three aims, so we kept the 0.9 s.** On two more pairs of seeds the chosen one gave 0.92 and 0.89 s at 17.35 and 17.31 s,
where the old costs gave 0.90 and 0.92 s at 18.0. The first token's p99 fell from 2.89 to 2.68 s.

Pacing loses in the storm's first 10 s, where 17 streams exceeded 0.9 s instead of 4 to 9: the dip is the work that protects them.
Exempting the longest contexts brought most of the dip back. Partial standbys gain one point of duration and need a change of the worker protocol.
Commit 4e9fefc has both.

| Other workloads, p99 of the affected streams | Old costs | Chosen |
|---|---|---|
| Bursts on a calm day; their mean duration | 1.44 s; 15.70 s | 1.46 s; 15.29 s |
| `third-lost`; rejected | 3.50 s; 13.4% | 3.45 s; 12.7% |
| `full-fleet`, a sixth smaller; rejected | 1.38 s; 0.37% | 1.37 s; 0.27% |
| `long-contexts`; mean duration | 9.4 s; 29.7 s | 8.9 s; 27.7 s |
| `standby-slots`; mean duration | 0.76 s; 19.9 s | **0.87 s**; 18.4 s |

`standby-slots` got worse. After that run, extra standby slots were exempted from the cost of delaying streams.
With that, two further runs gave 0.76 and 0.81 s over about 2,070 streams each, and a mean duration of 19.9 s.

The new costs first raised `third-lost` to 4.0 s, probably because the free slots were now on the slowest workers. Preempting sooner did not help.
A handoff in a busy pool now declines a worker that is over twice as slow as the median, for its first 0.5 s.

## Neighbors as one pool

If any context that its own pool denies may go to a neighbor, 20% of the standbys are remote, each with a lease to renew, and the p99 is no
better: 0.95 s against 0.92. Only a context a quarter above the threshold now goes, which is 2% of them. We did not build the alternative in
which every pool bids for every standby.

## A worker that vanishes with its router

In the simulator its stream stalls for 3.06 s after a kill, and 3.54 s after a power loss: the replacement prefills during the 3 s that the
worker is awaited, and the election comes first. We left that wait alone, because it protects the pay of workers that reconnect.
