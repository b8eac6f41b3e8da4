# What standbys cost other streams

## Problem

On the same machines, warm standbys took 0.4 s off the storm's p99 and made every answer 14% longer: 17.8 s against 15.6. The fleet's
throughput fell by 22 to 26% for five seconds when the alarm started. The aim was 0.9 s, 16.7 s and a dip of 8% together.

An earlier prototype had found the causes. Standbys' chunks made only 35% of the slowdown; they also held 13% of the slots, which crowded
streams into larger batches. With pools of 234, new costs gave 0.96 s at +8.3%, pacing 1.00 s at +7.8% with a dip of 4%, and a threshold of
2,750 tokens 1.08 s at +4.4%. Pools of 938 gave 0.86 s at +6.3%. Dedicated workers and a larger reserve did not help.

## The first attempt failed

We copied the prototype's costs, and compared variants by running the production code in simulated time (`python -m tests.simulation.fleet`).

| Policy, two seeds each | Storm p99, s | Mean duration, s | Dip, % |
|---|---|---|---|
| The costs of 0.2.0 | 0.90 | 17.98 | 15 |
| The prototype's, with half the weight on decode time: the "first attempt" below | 0.92 | 17.34 | 13 |
| The prototype's in full | 0.96 | 17.32 | 14 |
| And standbys that omit their last 0.3 s of prefill (4e9fefc) | 1.00 | 17.14 | 12 |
| Paced to delay at most 4% of the streams (4e9fefc), from 0.65 s of prefill | 1.05 | 17.00 | 4 |
| The same from 0.85 s | 1.12 | 16.59 | 4 |

We concluded that the three aims exclude each other. That was wrong, for two reasons.

**The prototype's workers were better than the workload's.** A chunk that the time limit adds costs a decode step, and its tables omit that.
Its own policy, run again on one seed of the whole fleet:

| Workers in a pool | Added chunks are free: p99; duration; dip | They cost a step |
|---|---|---|
| 938 | 0.877; 16.24; 4.3% | 0.911; 16.41; 4.3% |
| 312, as at our peak | 0.891; 16.36; 4.3% | **0.958**; 16.53; 4.2% |

**We could not tune.** A seed of the production code takes ten CPU minutes and has nine samples above its p99.

## A model that takes seconds

`python -m tests.simulation.fleet.model` treats decoding as continuous, and computes the stall that the loss of each of thousands of workers
would cause. It reads the product's constants and the benchmark's schedule. `test_fleet_model.py` checks it against the production code, and
`--compare` against a benchmark's report. Its times omit about 0.3 s of the client's round trip and of admission.

We searched with a rougher draft of it, which had some forty further terms and drew its own schedules, using CMA-ES with new seeds in each
generation. The committed model keeps the terms that survived, and a simpler search. Figures marked "draft" cannot be repeated with it.

**The first search cheated.** It reached a dip of 4% without pacing, by packing streams at all times. A calm day's answers took 9% longer, so there
was less to dip from. The objective now includes the calm fleet.

## The result

| `game-release` | Storm p99, s | Mean duration, s | Dip, % | First token p99, s | Discarded, % |
|---|---|---|---|---|---|
| Machines, the first attempt, scale 1, a router killed | 0.894, 0.914 | 17.3 | 15 | 3.0 | |
| **Machines, 8bfecc2, scale 0.5, a router killed, 1,410 streams** | **0.883** | **16.60** | **8.0** | **2.61** | 8.1 |
| The model's prediction for that run | 0.88 | 16.34 | 8.0 | 2.34 | 8.4 |
| The model at scale 1 | 0.866 | 16.39 | 8.7 | 2.33 | 8.7 |

Each change alone, by undoing it in the last row:

| Without | Storm p99 | Duration | Dip | First token p99 |
|---|---|---|---|---|
| Pacing | 0.842 | 16.39 | 21.5 | 2.29 |
| The threefold weight on decode time | 0.845 | 16.65 | 10.2 | 2.19 |
| The higher threshold, 0.66 s instead of 0.55 | 0.856 | 16.58 | 8.6 | 2.39 |
| The smaller reserve, one worker of 312 instead of two | 0.862 | 16.60 | 8.7 | 2.43 |
| Packing new streams while standbys run | 0.869 | 16.48 | 8.8 | 2.43 |
| A standby's cost for its worker's streams | 0.880 | 16.77 | 8.3 | 2.45 |
| Taking a neighbor's offer for a gain of 0.05 s instead of 0.1 | 0.876 | 16.39 | 8.7 | 2.33 |
| Earlier suspicion during losses (draft) | +0.030 | | | |

**Earlier suspicion pays for the pacing.** A step's report was awaited for a whole report interval, although workers hold tokens only while their router is nearly
full. During the alarm it is now awaited for the actual hold. Chunks of 0.18 s instead of 0.2 and 0.25 fit four ticks with their decode step. The
unaffected streams' p99 was 0.298 s, after 0.33 at twice the scale.

Older rules that stay, by the p99 without them: new streams avoid standbys' workers (1.207), neighbors' offers (0.975), any reserve (0.894),
load sharing (0.878), and a threshold that rises when slots are scarce (0.876). The cost of a late first token takes its p99 from 3.09 to 2.33 s.
The costs of evictions, and a standby's cost for its prefill time, gained nothing in the draft and are deleted. So was the cost of a huge prompt beside other streams,
wrongly: no tuned workload has such prompts, and an audit scenario then slowed a stream to 5 tokens/s. It is back, with a test. Keeping a quick
worker's last slot gains 0.06 s in pools of 100 and nothing in pools of 312, so it now applies only where there is no reserve.

## The frontier

| Change | Storm p99 | Duration | Dip |
|---|---|---|---|
| Standbys delay at most 5; **6.5**; 8; 10; 15% of the streams | 0.878; **0.866**; 0.859; 0.853; 0.846 | 16.39 | 7.0; **8.7**; 10.3; 12.3; 16.9 |
| `_EXPOSURE_COST` of 8; **10**; 12; 15 | 0.880; **0.866**; 0.857; 0.854 | 16.19; **16.39**; 16.57; 16.79 | 7.8; **8.7**; 9.2; 9.3 |
| `warm_standby_seconds = 0.8` | 0.912 | 16.10 | 8.7 |
| `warm_standbys = "never"`; `"always"` | 1.235; 0.812 | 14.78; 16.31 | 0 |

More than half of the stalls above 0.9 s fall into the storm's first 10 s. So **pacing costs a faster storm more**: `short-storm` has 0.98 s, and 0.92 unpaced.
A budget that grew with the alarm's score gained only 0.01 s, because that score rises too slowly, so we left it out. With eight times the usual rate
of losses, the production code gave 0.99 s on an intermediate version, against 0.90.

## What lost

| Idea | Result |
|---|---|
| **The neighbors as one pool for standbys**: each bids, and the cheapest wins (578a65f) | In the production code with two neighbors, one seed: 20% more frames and 39% more messages between routers, and the same 16.6 s. In the draft, 0.856 s against 0.859, at the same duration. |
| True pools of 938 (draft) | 0.828 s against 0.859, and 0.1 s less duration. As bidding for standbys gains nothing, that must come from placing new streams, two thirds of which would be relayed. Handoffs do ask all six neighbors. |
| Partial standbys (draft) | 0.16 s less duration for 0.011 s of p99, which is the frontier's own slope, and a protocol change. |
| Standbys at all times above 3,100 tokens (draft) | 0.05 s off the p99 and 0.25 s off a calm day's, but calm answers take 6% longer. |
| A handoff target of 0.45 s | Shipped for half an hour. On machines it raised the median stall from 0.37 to 0.47 s, and the p99 of `standby-slots` from 0.72 to 0.84. The model, once asked, gave the same 0.12 s. |
| Choosing standbys by remaining time; predicting the added chunks; standbys on the reserve (draft) | Each gained 0.01 s at most. |

## Other workloads

| Draft, same seeds | Costs of 0.2.0 | First attempt | Now |
|---|---|---|---|
| Calm fleet, duration | 15.59 | 15.22 | 14.79 |
| `long-contexts`, 16 seeds: p99; duration | 4.31; 24.7 | 4.67; 23.5 | 4.28; 22.4 |
| 14% more requests, about ten points fuller: p99; duration; discarded | 1.17; 18.2; 4.2% | 1.23; 18.3; 5.3% | 1.09; 17.6; 5.1% |
| Nine pools of 100: p99; duration | 1.02; 17.9 | 1.03; 17.4 | 1.04; 16.8 |

**`long-contexts`** had 7.8 s and 57 µs per token on machines after the first attempt, against 4.2 s and 43 µs. Its p99 is the second-worst of 150 streams, so
most of the first was chance; the table shows the real 0.36 s. The weight on decode time had put streams on the fast workers, and now shrinks with the typical prompt.
For the CPU, we found that every first token later than 8 s started a search for a rival and turned the standby into a competitor. That nearly tripled the journal's writes and doubled the frames between routers.
A prefill of 1,200 tokens/s now gets no rival. Two runs gave **2.66 and 3.26 s, at 46 and 44 µs**, and 2 false handoffs per 1,000 instead of 60.
The first token's p99 rose from 17.6 to 19.0 and 19.6 s. Scaling the cost of a worker's standbys too has since taken 0.9 s off it in the model.

**`third-lost`** had 3.65 s in 0.2.0, then 3.83, and 3.74 on 8bfecc2, in one run each. Six seeds of the production code give 3.72 s together with the policy of 0.2.0, and 3.14 to 3.96 s now,
with a mean of 3.59: no regression that we can resolve. Two of their 3,700 streams still went to the slowest class, for 6.7 and 11.7 s. We guessed that a search beside an
unanswered candidate had not counted as a stall. That was a defect and is fixed, but it was not the cause of those two.

**`evening-peak`** took 16.0 s in one run, with 2.2% discarded. The model finds the cause in that seed's schedule: five losses in 4 s, where one is usual, raised
the alarm and cost 0.5 s. A calm fleet spent 7% of its time in false alarms, from 1,000 workers to 30,000. The alarm now outlasts its cause by the usual time between two losses, from 4 to 15 s,
which leaves 2.5 to 3% from 2,800 workers up and detects a storm as soon. A later run, on another seed, took 14.8 s. We could not reproduce the 14.6 s that was reported for 0.2.0:
we measured 16.2 s with that false alarm, and the draft gives 15.6 without. Fleets differ by about 0.3 s between seeds.

## A worker that vanishes with its router

After a power loss its stream stalled for 3.55 s, because the 3 s for which the worker is awaited began after the election. They now begin when the router's
first missing heartbeat or renewal was due, and the stall is 3.06 to 3.18 s in the simulator. After a silence of over 1.4 s they begin at its detection as before, since an outage
delays the workers too. A quiet segment can skip one heartbeat, so its workers can get up to 0.1 s less.
