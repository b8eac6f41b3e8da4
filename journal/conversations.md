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

**An idle process tells its neighbors' routers too.** With few open requests, a bound of 105% sends a turn elsewhere whenever its router has one more than the mean.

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

**The final code** is in [the manual](../docs/performance.md#conversations), from runs on a saturated machine. Against the first two rows, the two costs lowered the long workload's rejections from 2.2 to 1.2% and its discarded time from 8.7 to 3.4%.
The eviction rule's gain did not appear in `conversations`, with 52.9 against 53.3%. Other costs of placement changed between those runs too.

## What remains

- Caches cost the routers 6% more CPU per token. We expect that relays between a router's processes cause most of it, and have not profiled it.
- A turn could wait for its full holder, and a standby's context could be kept for the next turn's standby.
- No speed of saving has been measured on a GPU.
