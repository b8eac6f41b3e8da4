# Learning which workers fall silent

## Problem

Poor Wi-Fi belongs to a few machines. Each outage stalls their streams, and one over 0.65 s costs the volunteer the answer's pay, yet such a worker kept getting work.
The aim was half of the false handoffs and unpaid tokens on `poor-wifi`. **It was missed.**

## Design

A process counts the silences from which a worker returns, for 30 minutes, unless the router itself was slow. New streams pay for the predicted rate.

A fixed cost for each gap would be wrong when all workers are alike: in `game-release` a quarter have one, and it predicts nothing. So a gap is weighted by the share of the
counts' variance in its pool that exceeds their mean. That is about 0 for equal workers, and 0.73 at the end of `poor-wifi`.

## Measurements

`python -m tests.simulation.fleet poor-wifi --scale 0.01 --routers 3`, with seeds 71 and 74, and 12,000 requests each. Nothing was rejected or interrupted.

| | False handoffs | Unpaid tokens | Mean duration, s |
|---|---|---|---|
| Gaps are not counted | 32, 4 | 12,739, 2,258 | 15.08, 15.25 |
| **A cost of 1,500, at most 20** (seed 71) | 29 | 12,514 | 15.08 |
| 8,000, at most 30, and only variance beyond one standard error | 25, 7 | 9,260, 2,287 | 15.14, 15.53 |

Neither difference is resolved by these counts. The committed cost avoids a worker that has several gaps in a minute, which a test shows, but not one with a gap every two minutes.
The higher cost stayed out, because its effect on a fleet of equal workers was not measured.

A trace of a denser run showed why learning is slow:

- A pool of 50 or 100 workers needs minutes before its counts differ from chance. The peak's pools have 470.
- An outage over 1.2 s moves the worker to another router, which knows nothing of it. Those are the outages that matter most.
- An idle worker reports every 0.5 s, so its short gaps go unnoticed.
- In a busy pool, an empty worker's first slot is cheaper than any other by about 10.

The next attempt should let the worker carry its count between routers, sum the variance over gossip, and run for longer than 360 s.

## The second attempt

The [work on lossy machines](lossy-machines.md) raised the cost to 8,000, kept only the variance beyond one standard error, and added a rate for recent gaps. The share of the jobs that run on the
affected workers resolves far better than a count of false handoffs. One seed each, in the simulator:

| | Jobs on those workers, % | False handoffs | Unpaid tokens | Mean duration, s |
|---|---|---|---|---|
| Pools of 120, seed 75: before | 8.7 | 27 | 9,414 | 15.18 |
| After | 6.5 | 19 | 4,065 | 15.31 |
| Pools of 350, seed 76: before | 8.0 | 73 | 29,257 | 15.24 |
| **After** | **4.8** | **60** | **22,285** | 15.55 |

**Half is still missed:** the larger run has 18% fewer false handoffs and 24% fewer unpaid tokens, for answers that take 2% longer. In 360 s a worker has three outages, and the first cannot be foreseen.
On a fleet of equal workers, one simulated storm's answers took 17.46 s before and 17.49 s after.
