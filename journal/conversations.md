# Later turns on their cached contexts

## Problem

Half of a chat service's requests extend an earlier prompt, and [1 to 4% of them hit a cache](conversation-workloads.md#baselines). A router process remembered one conversation for each slot, knew none by token ids,
and forgot a wallet's scope after eight others. A worker gets a job every 7 s and a user returns after 130 s, so affinity needs contexts in host memory, and those need affinity.

## Decisions

**Workers report entries by receipt, and keys stay in the routers.** With a label that the worker stores, any router could index it after a reconnection. But a worker could then invent labels
to attract a wallet's prompts, and the label would need a secret. With receipts it can claim only what it was sent.

**A key is a checksum of the whole prompt.** A lookup tries the last 32 message boundaries, or for token ids blocks that grow by 3%. The earlier key ended at the first question, so all
requests with the same few-shot examples collided. The price is that a request which edits its last message finds no holder.

**A scope is a hash of the wallet and the worker.** It has no secret, because a receipt's tag already lets a worker test a guessed wallet id. It does let one worker link one wallet's requests over time.

**The router estimates reuse, and the worker its speeds.** A worker sees too few requests to learn the first, and none once it stops saving. The index keeps removed entries for that, and counts first and later turns separately.
A worker saves if 0.7 times that probability times the prefill that it would spare exceeds the save. A save that stalls other jobs for over 0.18 s must gain twice that, and none may stall them for over 0.7 s.
A fixed minimum speed would be wrong for other models, and would save also for single-turn traffic or behind a load balancer without affinity.

**Eviction weighs age, length and that probability.** In a separate C++ model of 3,700 workers, one seed, `conversations` / `long-conversations`:

| Evicts the highest | Hits, % | Cached tokens, % |
|---|---|---|
| Age | 65.2 / 58.7 | 43.7 / 36.8 |
| Age, doubled for first turns | 64.4 / 58.6 | 44.2 / 38.0 |
| That times length^0.3 | 66.3 / 60.4 | 44.7 / 37.8 |
| **That times length^0.6** | 67.6 / 61.1 | 44.9 / 36.9 |

**No entry outlasts its connection.** First every process remembered all deletions for 30 minutes, for the workers that reconnect. A test with a sleeping worker and a rolling restart broke that. Asking the ledger would add
25 lookups for each worker to every failover. The new router cannot index those entries anyway, so it erases them. Only a fleet of very few workers loses hits by that.

**A process with spare CPU tells its neighbors' routers too.** With few open requests, a bound of 105% sends a turn elsewhere whenever its router has one more than the mean.

**HAProxy hashes only first attempts.** A hedge through one URL relies on reaching another router, so repeats are recognized by their idempotency key, and they and all reads go round robin.
The test also showed 200 ms for each streamed response on a plaintext listener, which `http-no-delay` removed. We did not measure that with TLS.

**Our clients hash only on request.** Release 0.4.0 documents that they try their URLs in order. A long-lived client already stays with one router, so hashing matters for short-lived ones and for spreading.
The client's bound counts recent starts, because counting open streams would touch every way in which one can end.

**Long hits change two costs.** With the costs of single-turn workloads, standbys took 28% of the prefill time in `long-conversations`, and the fleet rejected requests even on a calm day. The production code in simulated time,
300 workers, one seed, with the 600 s variant below and hits that the driver understates:

| Ample share of slots; cost of speed | Rejected, % | Discarded time, % | Later turns p99, s | Storm p90; longest of 44, s |
|---|---|---|---|---|
| 0.06; 1 | 3.9 | 4.5 | 13.0 | 1.8; 5.4 |
| 0.45; 1 | 1.3 | 0.9 | 11.0 | 2.3; 10.1 |
| **0.45; 3** | 1.6 | 1.0 | 10.8 | 1.2; 2.4 |

The C++ model agrees: 4.7% against 0.05% rejected in the storm, and a storm p99 of 6.0 against 4.9 s. Both costs follow `long_hit_weight`, which is 0 without later turns. Its two factors are fitted to these two workloads only.

## Earlier measurements

Real processes, one run a row, before the last eviction rule and the two costs. The **600 s variant** has a warm-up of 300 s, the storm at 400 s and the burst at 570 s. It understates hits, because more predecessors were never
sent and most of its time has standbys. Rows of one group ran at the same time. Times are seconds, and no run had a violation or an interruption.

| | Hits, % | Later turns p50; p99 | Storm; burst p99 | Unaffected p99 | Rejected, % | Router µs per token |
|---|---|---|---|---|---|---|
| *Scale 0.01, 3 × 1 processes, 960 s* | | | | | | |
| `conversations` | 53.3 | 0.87; 2.8 | 1.39; 1.60 | 0.28 | 0 | |
| `long-conversations` | 47.2 | 1.74; 12.1 | 7.2; 5.9 | 0.80 | 2.2 | |
| *Scale 0.035, 3 × 2 processes, 600 s, a quiet machine* | | | | | | |
| `conversations`, no cache | 0 | 1.48; 3.7 | 0.87; 1.52 | 0.26 | 0 | 19.0 |
| `conversations` | 47.0 | 1.07; 3.3 | 1.02; 1.33 | 0.26 | 0 | 20.2 |
| The same, with a cost for a worker's last slot | 47.5 | 1.05; 3.3 | 1.06; 1.66 | 0.26 | 0 | 20.1 |
| `long-conversations`, with that cost | 46.2 | 1.74; 12.2 | 7.5; 7.6 | 0.76 | 1.7 | 24.0 |
| The same, `long_stall_seconds=1000` | 49.3 | 1.60; 11.3 | 8.0; 10.4 | 0.75 | 1.4 | 23.3 |
| *Scale 0.01, 3 × 1, 600 s, both invalid: the load was late for 2.1 and 2.4% of the time* | | | | | | |
| `conversations`, no cache | 0 | 1.48; 3.5 | 1.01; 1.74 | 0.29 | 0 | |
| `conversations`, saves at 2,000 tokens/s | 6.6 | 1.41; 3.6 | 1.04; 1.45 | 0.29 | 0 | |

**A slow cache is about as good as none.** Its copies took 0.1% of the workers' time. Its longest unaffected stall was 0.95 s against 0.36 s, probably a save on one of the slowest workers, where it still pays.

**Misses.** In the first row, a turn that returned to its router within 120 s hit in 84% of cases before the storm, and in 75% from then on. A full holder without memory for an extra sequence caused 11 and 19 points.
Half of the turns after 200 to 300 s hit, and a quarter of those after 300 to 400 s. The cost for the last slot was meant for the full holders, gained 0.5 points, and was removed.

**After a storm.** In the second row, 42 to 46% hit in the minutes before the storm, and 41 to 43% during and after it. The first row fell from 58% to 47% while standbys ran, and to 34% in the minute after the burst, when the run ends.
Neither fleet collapsed, but no run lasted until the standbys stopped, so the return to the earlier rate is not shown.

**Runs on a saturated machine,** at scale 0.01 and both invalid, gave 52.9 and 49.6% hits and medians of 0.99 and 1.83 s. Against the first two rows, the two costs lowered the long workload's rejections from 2.2 to 1.2% and its discarded time from 8.7 to 3.4%.
The eviction rule's gain did not appear in `conversations`. Other costs of placement changed between those runs too.

## Where the misses came from

The design's C++ model, given the product's costs and cache policy and measured over the same 420 s as the benchmark, reproduced the miss of `conversations`: 65% hits before the storm, and 54% overall.
The difference was full holders. Standbys slow the streams, which fills the fleet, and the cost of a standby's slot packs new streams onto the other workers. An extra sequence rarely helps there, because three streams
that reserve up to 4,000 tokens each leave no memory for a fourth.

That model is not in the repository. It has 1,250 workers and no wrong router. The constants were chosen on seeds 1 and 2, and these rows pool seeds 31 to 33. Each row but the last of a group has one change. The storm's p99 varies by about 0.03 s (long: 0.3 s).

| `conversations` | Hits, % | Full holder, % | Later turns p50, s | First token p99, s | Storm p99, s | Duration, s |
|---|---|---|---|---|---|---|
| Before | 53.9 | 19.4 | 0.74 | 2.60 | 0.97 | 16.4 |
| Wait up to 1 s for a full holder; not built | 56.8 | 19.2 | 0.72 | 3.16 | 0.96 | 16.4 |
| Learn the reuse probability by prompt length; not built | 55.2 | 19.4 | 0.70 | 2.56 | 0.96 | 16.4 |
| No standbys; not chosen | 63.7 | 10.4 | 0.53 | 1.98 | 1.27 | 15.0 |
| A cost for a last slot beside which no hit fits | 56.8 | 16.3 | 0.65 | 2.48 | 0.95 | 16.3 |
| Fewer standbys: an ample share of 0.22, not 0.06 | 57.4 | 16.3 | 0.65 | 2.21 | 0.98 | 16.1 |
| Less packing: a standby's slot costs 15, not 35 | 55.3 | 18.2 | 0.71 | 2.26 | 0.99 | 16.4 |
| A hit may be 25% later too | 54.2 | 19.3 | 0.75 | 2.60 | 0.95 | 16.4 |
| **The last four** | 61.3 | 12.6 | 0.57 | 2.32 | 0.96 | 16.0 |

| `long-conversations` | Hits, % | Later turns p50, s | Storm p99, s | Rejected in the storm; overall, % |
|---|---|---|---|---|
| Before | 59.2 | 1.10 | 5.4 | 1.79; 1.76 |
| Wait for a full holder; not built | 59.6 | 1.09 | 5.5 | 1.88; 1.75 |
| Fewer standbys: 0.22, plus 2.5 and not 1.2 times `long_hit_weight` | 59.9 | 1.06 | 6.1 | 0.22; 0.59 |
| Fast workers cost more: 35 and not 13 times that weight | 58.8 | 1.15 | 5.0 | 1.65; 1.63 |
| A hit may be 25% later too | 60.3 | 1.09 | 5.8 | 1.86; 1.79 |
| **The last three, and the other workload's** | 60.6 | 1.09 | 5.7 | 0.05; 0.47 |

**Waiting was the wrong guess.** It trades a miss for a delay, so the median stays and the tail grows. A cost for *every* last slot gained as many hits as the one that considers memory, but on seeds 1 and 2 it raised the storm's p99 from 0.95 to 1.05 s and the first token's from 2.2 to 2.6 s.
A cost for writing to a cache that turns over quickly lost 2 points. The changed costs and thresholds scale with the share of later turns, so single-turn traffic is placed as before.

**Wrong routers.** With three routers, 12% of the later turns reach another one. A process stopped sharing its index with the neighbors once it batched at all, at a few percent of its CPU. It now shares below 33%, which the peak exceeds.
So the small runs profit and the peak does not, where 5% of the turns reach another router. With `router_choice = "random"` at scale 0.005, the hits of `conversations` rose from 20 to 54%, and 18% of the streams are relayed.

Real processes at scale 0.01, with each workload's own seed, in percent of the later turns. The histories do not show evictions, so a miss whose holder was full may have been evicted too, as most in the long workload were.

| | Hit | Holder full | Holder free: evicted or slow | Previous turn before the run | Holder dropped or reconnected | Other router | Median, s | Load late, % of the time |
|---|---|---|---|---|---|---|---|---|
| `conversations`, new costs | 55.4 | 16.5 | 9.8 | 7.5 | 3.8 | 5.6 | 1.16 | 40 |
| And wider sharing | 58.5 | 17.0 | 9.9 | 7.5 | 3.7 | 2.5 | 0.87 | 5.2 |
| `long-conversations`, new costs | 48.5 | 22.4 | 10.2 | 8.0 | 3.5 | 4.6 | 2.01 | 31 |
| And wider sharing | 53.3 | 21.1 | 10.3 | 8.0 | 3.4 | 2.6 | 1.51 | 0.2 |

The first and third runs shared three cores, which slowed their workers and routers, so only the column of the other router shows the effect of sharing. A run of the earlier code beside other work was starved too much to compare.
It showed that routers which shed load move their workers, whose caches are then erased: 14 and 35% of its later turns missed for a reconnection.

**After the storm.** Hits by minute, in the second and fourth run. The storm lasts from 700 to 820 s, the burst is at 900 s, and their workers do not return.

| From second | 540 | 600 | 660 | 720 | 780 | 840 | 900 |
|---|---|---|---|---|---|---|---|
| `conversations` | 62 | 61 | 64 | 58 | 60 | 58 | 47 |
| `long-conversations` | 53 | 55 | 56 | 53 | 52 | 54 | 50 |

The storm costs at most 6 points, and no request is rejected between it and the burst. The long workload returns to its earlier rate. The short one stays 4 points lower, because the smaller fleet is fuller. The runs end a minute after the burst.

**The longest stalls.** Two of the long workload's 58 in the storm exceeded 5.7 s. Both had contexts of over 13,000 tokens on one worker, and went to the fastest class. One of the short workload's 36 in the burst exceeded 1.75 s.
Its reader was away when the worker left, and a returning reader's stream is placed like a new one, so it got a laptop.

**CPU.** In a profile of 3 × 2 processes at scale 0.02, with turns 25 s apart, the caches' own code took about 1.6% of the routers' time, and 1.2% was computing and looking up the keys of token ids. Doing that without a Python loop
lowered a lookup of 1,200 tokens from 34, 33 and 36 µs to 26, 27 and 26 µs. The rest of the earlier 6% is probably relays between a router's processes, and more hits cause more of those. The total was not measured again.

## What remains

- The routers' CPU per token, which caches raised by 6%.
- A returning reader's stream could be placed like a handoff, if a wallet cannot use that to get the fastest workers.
- Standbys could use extra sequences, and a standby's context could be kept for the next turn's standby.
- A worker that moves to another router could keep its entries.
- No speed of saving has been measured on a GPU.
