# Retuned placement, and standbys for long contexts

## Problem

The storm's p99 stall on `game-release` was 0.9 s at the peak, against an aim of 0.82 s with calm answers no longer and the burst no worse.
`long-contexts` had about 4 s, and should have two thirds of that.

## Method

We added terms to a copy of the [fleet model](standby-cost.md#a-model-that-takes-seconds), and searched with diagonal CMA-ES on seven pools of 470 workers, with
seeds 100 to 111 and the alarm of the whole fleet. Ablations used seeds 1 to 3. Only the terms that survived are in the committed model, so the ablations cannot be repeated with it.

## The result, in the model

These seeds (51 and up) were not used for tuning. The model has no router CPU, tick, outages or false handoffs. No request was rejected.

| | Storm p99, s | Burst p99, s | Mean duration, s | First token p50 / p99, s | Discarded, % | Dip, % |
|---|---|---|---|---|---|---|
| `game-release`, scale 1, 64 pools, 280 s, two seeds: before | 0.866 | 1.54 | 16.15 | 0.90 / 2.31 | 5.8 | 8.9 |
| **After** | **0.789** | **1.48** | 16.73 | 0.93 / 2.31 | 7.2 | 19.7 |
| `evening-peak` without standbys, scale 0.25, two seeds: before | | | 14.55 | 0.86 / 2.27 | 0 | |
| **After** | | | 14.57 | 0.85 / 2.01 | 0 | |
| `long-contexts`, scale 0.5, three seeds: before | 4.15 | 4.62 | 21.6 | 4.13 / 16.7 | 12.2 | 20 |
| **After** | **2.38** | 3.11 | 22.2 | 4.55 / 16.5 | 14.7 | None |

**The storm's gain is paid for during the storm:** answers take 0.6 s longer, and throughput dips twice as deep for 5 s when the alarm starts. A smaller fleet's alarm is later, and scale 0.25 has 0.81 s.

| Change, undone or varied alone | Effect |
|---|---|
| Standbys delay 12% of the streams instead of 20% (16% was chosen, and 6.5% was before) | Storm 0.798 instead of 0.786 s; dip 13 instead of 20% |
| `warm_standby_seconds` 0.58 instead of 0.53 (0.66 before) | 0.794 s; answers 0.11 s shorter |
| A standby pays for each stream of its worker, and not for each second by which it delays one | 0.800 s |
| The price of speed is squared (added alone to the old policy) | Burst 1.446 instead of 1.474 s |
| Neighbors are asked from 0.47 instead of 0.42 s | Storm 0.788 s; burst about 0.03 s worse, among other changes |

## What lost

- **Separate weights while the alarm is raised.** The search found different ones, but the calm weights gave the same 0.787 s. The surface is flat there.
- **Packing new streams during the alarm** saved 0.03 s of duration and no stall, and is deleted. So is a fixed cost for each standby.
- **Long prompts on workers that decode quickly,** so that they are at risk for less time: nothing.
- **More load sharing:** the search tripled its gain, which changed nothing and would relay more streams.
- **The first search stopped at 0.82 s,** because its loss valued 0.01 s of stall at only 0.2 s of duration, and kept the burst's handoff target.
- **Standbys in extra sequences** were not built. `game-release` has no such workers, and an earlier simulation gave 19% longer answers during the storm.

On the way, at 0.82 s, nearly half of the stalls above 0.79 s fell into the storm's first 10 s. Of the later ones without a standby, 72% lost their worker during another stream's prefill chunk.

## Long contexts

Most of that tail came before the alarm's standbys were ready. So a stream whose prefill would take `long_stall_seconds` (2 s) on the pool's quickest workers now has a standby
at all times, which starts with its first worker's prefill. Without that rule the new costs give 3.85 s, and with it 2.41 s. The price is that calm days of such a fleet cost about what its storms cost.

**The constants of `game-release` first gave 7.6 s.** Speed had become too cheap for long prompts. Its price now grows with the typical prompt, and a standby's costs in seconds are divided by it.

**Existing tests found two harms.** The standby of a huge prompt occupied the worker that was left for other wallets, and would have slowed a new stream for a minute. Such a standby
is now refused beside a stream, and evicted by one. And on a calm day a long prompt now reaches two workers, which three tests had assumed that it does not.

On real processes, with TLS, at scale 0.08 for 90 s, on a 32-core machine that ran a second cluster at the same time. The releases ran alternately with the same seeds. The new side
also has this release's other changes, and the [higher cost of gaps](worker-gaps.md). No stream was interrupted.

| | Storm p99, s (streams) | Unaffected p99, s | First token p99, s | Duration, s | False handoffs per 1,000 | Discarded, % | Rejected, % |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 3.83 (108); 6.86 (122) | 0.48; 0.61 | 17.8; 19.3 | 22.1; 21.9 | 1.2; 2.5 | 11.1; 12.4 | 4.4; 0 |
| After | 2.49 (132); 2.51 (124); 2.60 (124) | 0.28; 0.31; 0.31 | 16.9; 18.2; 16.6 | 21.8; 22.0; 21.3 | 3.6; 3.1; 3.8 | 14.1; 14.4; 14.3 | 0 |

The pooled p99 is 2.60 s, of only 380 streams. Both second runs were invalid, because a load process was late, and 0.5.0's first had 1,078 violations of the keepalive.

**That attempt gave no figure for `game-release`,** which [a later one](#the-retuning-on-real-processes) has. That second cluster ran it, and all five runs reached our time limit during their final reads. [The runs at the peak](peak-on-16-routers.md) were invalid.

**The only run of the production code shows the cost, and no gain.** `python -m tests.simulation.fleet storm:game-release --scale 0.03 --routers 3 --duration 100 --seeds 81` has eight times the rate of losses,
three pools and about 335 affected streams. Its p99 was 0.95 s before and 0.94 s after, the mean of its worst 3% was 0.95 s in both, and answers took 16.3 and 17.2 s. That is too few streams to refute the model, but
it did not confirm it either.

## Was 1.09 s a regression?

One run at scale 0.15 had measured 1.09 s. The model gives the old policy 0.91 s with 15 pools at that scale, against 0.87 s at the peak, because the alarm is later. Such a run has about five streams
above its p99, and earlier single runs spread from 0.78 to 0.96 s. So scale and chance explain a part, and the question is still open.

## The retuning on real processes

The model's gain was unconfirmed, and its cost was not. So 5690c74b ran beside the same commit with the placement costs, thresholds and standby pacing of 0.5.0, each on half of a quiet 32-core AMD EPYC machine,
with the halves swapped between runs. Each had seven routers with pools of 450, TLS and scale 0.105. The workload was `game-release` with a storm from 40 to 140 s at twice its rate, whose workers return
after 50 s, and the burst at 166 s. It had no slow or abandoning clients. All six runs were valid, without a violation, an interruption or a rejection. The seeds were 4400 to 4402.

| | The policy of 0.5.0 | Retuned |
|---|---|---|
| Storm p99 of each run, s | 0.863, 0.886, 0.836 | 0.847, 0.752, 0.841 |
| **Pooled p50 / p95 / p98 / p99** (streams) | 0.40 / 0.71 / 0.80 / **0.858** (1,882) | 0.36 / 0.66 / 0.73 / **0.812** (1,903) |
| Burst p50 / p99, s (streams) | 0.87 / 1.60 (1,048) | 0.80 / 1.50 (1,119) |
| Mean duration, s | 16.5, 16.9, 16.8 | 17.3, 17.6, 17.6 |
| First token p99, s | 2.44, 2.54, 2.52 | 2.59, 2.86, 2.73 |
| Dip at the storm's start | 4 to 5% | 16% |
| Discarded worker time | 8% | 10% |
| False handoffs per 1,000 | 2.3, 2.5, 1.7 | 2.6, 2.6, 2.2 |
| Unaffected p99, s | 0.263 | 0.268 |

**The gain is real, and the retuning stays.** A p99 of 1,900 streams is uncertain by about 0.03 s, but the median, the p95 and the p98 were better in every pair. The model had predicted 0.08 s, and
was right about the costs. Three quarters of these runs is storm, so they say nothing about calm days. The burst came 26 s after the storm, and may have met some of its standbys.
