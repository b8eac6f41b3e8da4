# The storm's tail: from 1.0 s to the target

## Problem

With [warm standbys](warm-standbys.md), the storm's p99 was 1.00 s against a target of 0.9, and `long-contexts` had 7.2 s
against 4. We had guessed at evictions and at router lag. This time we classified each slow stream from the recorded
history: which jobs it had when its worker dropped, and where the time went.

`game-release` at scale 0.1, one run, 356 storm streams, p99 0.99 s. The 35 above 0.75 s:

| Cause | Streams |
|---|---|
| No standby, silent or hung worker | 21 |
| No standby, closed connection | 6 |
| Standby not ready | 5 |
| The storm's first 8 s | 3 |
| Standby evicted, or its worker lost | 0 |

Noticing a silent worker took 0.215 s at the median, and a cold handoff needed only 0.055 s beyond its prefill and the
network. The surprise was that six of the nine worst streams had 2,600 to 3,400 tokens and no standby, all within 6 s, while
the fleet as a whole had 9% of its slots idle and gave standbys from 2,250 tokens.

## A model that could explain it

A run has four samples above its p99 and takes nine minutes. So we wrote a throwaway model of the workers' steps and of the
policy, in C++. Four times a second it computes the stall that a drop of each of a sample of workers would cause, so a few
CPU seconds resolve 0.01 s. It matched the product's use of each class's slots within a few percent.

With equal pools it gave 0.99 s, and with workers assigned to processes at random, as the kernel does, 1.05 s. **Pools get equal
shares of the requests, but 316 to 359 workers.** The smallest had 7% of their slots spare and the largest 23%, and the small ones
made the tail. An evolution strategy over 25 constants found a wide plateau at 0.85 s for equal pools: the constants were not the problem.

Each change alone, in the model, by undoing it (six seeds, nine pools of about 333):

| Policy | Storm p99, s | Above 0.9 s |
|---|---|---|
| All changes | 0.865 | 0.64% |
| Without load sharing between pools | 0.959 | 1.60% |
| With the margin's base at 60 ms instead of 25 | 0.896 | 0.95% |
| With 1.5% of the workers in reserve, instead of 0.7% and the fast workers' last slots | 0.890 | 0.87% |
| With the old thresholds, prices, chunks and lag of standbys | 0.882 | 0.79% |
| Without new streams avoiding workers that have standbys | 0.878 | 0.77% |
| With the old alarm | 0.876 | 0.76% |
| Asking other pools from 0.7 s instead of 0.47 | 0.869 | 0.66% |
| None of them | 1.034 | 2.83% |

Load sharing sends 4% of the new streams to another pool, and only while standbys run.

## On the product

Scale 0.1 on three machines. The first two rows have the same seed, and the others new ones.

| Policy | Runs | Storm p99, s | Burst p99, s | Unaffected p99, s |
|---|---|---|---|---|
| Before | 1 | 0.99 | | 0.34 |
| The changes above, with first constants; no periodic garbage collection either | 1 | 0.87 | | 0.27 |
| The model's constants | 1 | 0.83 | 1.50 | 0.29 |
| And a top-up after 0.08 s, and an earlier fence | 3 | 0.915 | 1.70 | 0.28 |
| **And the three changes below** | 5 | **0.885** (0.86 to 0.92) | **1.51** (1.19 to 1.78) | 0.29 |

We took the two single runs for a margin, and they were probably luck. The 14 streams above 0.86 s in the next three, and the
burst's worst, showed what the model lacks. We did not measure these three changes separately.

- **A hang during a prefill chunk** was noticed after 0.41 s, because the step's deadline allowed for a held report. A chunk's end
  is reported at once, so a short chunk now has no such allowance.
- **A standby was kept although a cold worker was earlier.** Predictions omit the chunks that the time limit adds, about a fifth on a slow worker.
- **In a burst, our own measures were in the way.** The faster alarm started standbys on the workers that the handoffs needed, and
  each slow handoff held slots in four other pools, which were as busy. Short handoffs also took fast workers. A second score,
  which decays in 1 s, now pauses the standbys and raises both thresholds.

With extra standby slots the p99 went from 0.93 to 0.83 s by the first changes and by using those slots at all times. The tail was
then the fence itself, at 0.72 to 0.80 s. Fencing 10% sooner during losses, the earlier top-up, a lower threshold and no price for
speed in those slots gave 0.71 s. That workload now has 3.9 to 4.5 false handoffs per 1,000. The earlier top-up is probably
also why a warm handoff with the [real model](llama-server-prefill.md) fell from 1.0 to about 0.3 s.

## The alarm

The old rule counted the closed connections of the last 10 s, so it saw a silent worker only after 10 s. The score now
weights each loss by its age, and counts 2 s of silence. Mean delay in a storm, and mean time between false alarms, in
seconds, for Poisson losses:

| Decay; margin above three deviations | Scale 0.03 | 0.1 | 1 |
|---|---|---|---|
| 2 s; 0.5 | 8.0; 200 | 3.5; 240 | 1.0; 570 |
| **4 s; 0.5** | 9.5; 430 | 4.2; 580 | 1.2; over 9,000 |
| 4 s; 1 | 13.6; 1,950 | 5.3; 1,740 | 1.4; over 9,000 |
| 8 s; 0.5 | 10.6; 950 | 5.0; 1,620 | 1.9; over 9,000 |

[A later measurement](standby-cost.md#other-workloads) found far more false alarms at scale 1 than this table.
A small fleet cannot know sooner: its storm is one loss every 2 s. The model gives 0.93 s at scale 0.03, and 0.85 s if the alarm
is already raised. With pools of 100, which have five fast workers each, it gives 0.95 s even then.

## Long contexts

The fleet can prefill 49 million units of work per second, and the primaries need 13 million. The fastest workers need 6.7 s
for the longest prompts, so **the floor without standbys is 6.7 s.** To stay under 4 s, the 9% of prompts above 9,800 tokens need a standby.
That is 4.5 million more, which fits. What is scarce is speed: the two fast classes have 14 million, and a standby on a
slower worker is not ready until long after the primary's first token. Five of the first seven streams above 3 s were of that kind.

| In the model | Storm p99, s | First token p99, s | Discarded |
|---|---|---|---|
| A standby's delay weighted by the stall that it prevents, in seconds | 4.2 | 15.7 | 13% |
| **And fast workers priced by the square of their speed, and a price for delaying a standby** | 2.8 | 17.0 | 13% |
| The least that the search found, with standbys for half of the streams | 1.5 | 15.5 | 25% |

The squared price costs `game-release` 0.03 s, where slots are scarcer than speed, so the exponent follows the typical prompt.

## What lost

All in the model unless stated.

| Idea | Result |
|---|---|
| Standbys at all times for the slowest handoffs | From 1.0 s of prefill, they cut a calm fleet's share above 0.9 s from 8.4 to 3.3% and the burst's p99 from 1.67 to 1.36 s, but discard 2.7% where 2% is allowed. At 2.0% they gain the storm 0.01 s. Under a budget of 0.9% they gain the burst nothing. |
| The same for long contexts, from 3 s | 2.8 s instead of 4.2, but calm days would discard about as much as a storm. The prices reach as much in the model. |
| A standby that leaves its last 0.2 s unprefilled | 0.01 s, and a tenth less discarded time. It needs a protocol change. |
| A long context evicts a shorter one's standby | Nothing; with looser limits, five times the evictions and 1.02 s. |
| Handoffs ahead of new streams in a worker's queue | Nothing: a promoted standby is already older than they are. |
| Starting a standby at the request's arrival | 0.002 s. |
| Other pools outbid a standby that is not ready | 0.01 s in pools of 100. We built it, and its test failed: after a closed connection the standby gets the epoch before any offer returns. |
| A fence at 0.6 s at all times | Built. An outage of 0.6 s then costs a worker its pay on a calm day, so the fence is earlier only during losses. |
| A margin of 25 ms on a link without jitter | Built, and raised to 60 ms before it did harm: a busy machine exceeds it. |

## What remains

- **The margin is thin.** Of 1,944 storm streams, 14 exceeded 0.9 s: four in the first 8 s, four with a standby that was not ready, four
  without one, and two with a second fault. A silent worker and a cold context of 2,000 tokens already make 0.85 s, and standbys
  have all the slots that streams leave.
- **`long-contexts` has 3.92 s,** not the model's 2.8. Five of its six streams above 4 s had a standby that was not ready.
- **Standbys cost 3.8 µs of router CPU per token** while they run: 27.7 against 23.9, on the same machines and seed, after 22.9 and 23.0
  before the storm. We did not profile it. Routers that were 83 to 88% busy refused 0.5 and 0.8% of the requests, in spikes that did not
  follow the number of open streams, so probably at their CPU limit.
- **A worker that vanishes within a second of its router's crash** stalls for the takeover and the 3 s that it is awaited. That is the
  outlier of 4.5 s that we could not reproduce before: 10 of 290 storm streams with three overloaded routers, and 2 of 1,494 with six.
  A shorter wait would cost the pay of workers that are only slow to reconnect, and was not tried.

## Repeated after the leader's rewrite

Three new seeds of `game-release` at scale 0.1 on 54b9c9f, valid and without a violation, gave a storm p50 / p99 of 0.37 / 0.87 s
over 1,196 streams, and a burst p99 of 1.59 s. The three seeds before the rewrite had given 0.40 / 0.88 s over 1,167, and 1.49 s.
Single runs spread from 0.78 to 0.96 s, so a pool of 1,000 streams can also fall above the target.
