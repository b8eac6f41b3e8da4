# Half of the fleet vanishes

## Problem

When half of the workers vanished at once, the p99 stall was up to 10 s, and with 70% streams were interrupted: they outnumber the free slots.
A worker with one shared KV cache can run more sequences than it has full contexts, and a slower answer is better than a stopped one.

## Decisions

**Workers declare extra sequences and their memory, and only handoffs use them.** The router counts each stream's prompt plus `max_tokens`, as the worker does, so a job is refused only if
a prompt's estimate was too low. With `max_tokens` of 2,000 in slots of 4,000, that adds only about a quarter. Preparing handoffs as standbys would pass the simulated worker's check with
their current length, but a real worker would run out of memory later, so we did not.

**A handoff binds late.** Extra sequences alone did not help: 7.0 s against 6.5. After 0.5 s, a waiting stream took any slot, and the free ones were on the slowest class or behind long queues.
It now declines such slots in a busy pool until it has stalled for 6 s. The time counts from its last token, so that failed candidates cannot repeat the wait.

| It declines | `half-lost` p99, two tuning seeds | `most-lost` p99, one |
|---|---|---|
| For 0.5 s, as before | 5.58, 4.72 | 12.6 |
| For 4 s, only workers whose own prefill is slow | 5.29, 4.72 | 10.1 |
| For 2.5 s, counting the worker's queue too | 4.63, 4.24 | 11.8 |
| For 4 s | 4.63, 4.24 | 10.3 |
| **For 6 s** | 4.63, 4.24 | 7.8 |

## The result

`python -m tests.simulation.fleet half-lost --scale 0.02 --routers 3 --duration 55 --seeds 72 73`, and `most-lost` with 60 s. That is the production code in simulated time, on new seeds.
It was not measured on real processes.

| | Stall p50 / p99, s (streams) | Interrupted | Rejected, % | First token p99, s | Unaffected p99, s | Duration, s | False handoffs | Discarded, % |
|---|---|---|---|---|---|---|---|---|
| Half, before | 2.42 / 6.42 (1,072) | 0 | 36.2 | 7.7 | 0.25 | 18.7 | 48 | 0.5 |
| **Half, after** | 1.93 / **5.30** (1,100) | 0 | 34.9 | 3.9 | 0.25 | 19.5 | 7 | 0.8 |
| 70%, before | 7.18 / infinite (1,447) | 363 | 53.2 | 11.8 | 0.25 | 23.9 | 38 | 0.4 |
| **70%, after** | 3.23 / 11.4 (1,468) | **0** | 55.4 | 4.9 | 0.25 | 20.3 | 8 | 1.2 |

**The aim of 5 s for half of the fleet was missed,** and the tuning seeds had been optimistic for both workloads. With 70%, more requests are rejected, presumably because the streams that survive keep their slots.
By calculation, the prefills alone need about 2.9 s of every surviving worker after half is lost. A worker prefills its oldest job first, and handoffs are placed longest first, so short contexts wait behind long ones. Another order was not tried.

## Small pools

With 20 models of three workers and a restart every 2.5 s, 0.4.0 had interrupted 13 of 285 streams, and we expected that such pools need headroom. They do not. Release 0.5.0 lets a restarted
worker continue its own streams, and on real processes it interrupted none of 1,026 in 360 s of the same load, with 214 handoffs and a longest stall of 4.0 s. Of the calls, 74 (6.7%) gave up after 20 s of 429s,
each while no slot was free. Keeping a worker's slots free would only reject more, so nothing changed. A worker that stays away can still interrupt streams of a full pool. `workloads/small-pool.toml` has one such model.

## A handoff target that follows the backlog

The slowest streams of `half-lost` have 3,000 to 3,900 tokens and get a slow worker, because shorter ones were noticed 0.2 s earlier and took the fast workers. So we raised the handoff's target with the
lost share of the pool, to 3.6 s at a half, and let a handoff accept only that time or 1.4 times the median worker's. **It was removed again.** Commit 62d7287a has it.

| p99, s | `half-lost`, tuning seeds 72 and 73 | `half-lost`, 91 and 92 | `most-lost`, 91 and 92 | False handoffs in those two |
|---|---|---|---|---|
| The commit before these experiments | 5.55 | 4.46 | 8.01 | 5, 10 |
| The target alone, of 2.4 s | 5.56 | | | |
| The limit alone, of 3.3 s | 5.36 | | | |
| Both | 4.98 | 4.77 | 8.39 | 23, 26 |
| **Neither, on the same commit** | | 4.94 | 7.76 | 2, 2 |

It also quadrupled the relayed streams. The first and last rows show the noise: other random draws move a p99 of 1,000 streams by 0.5 s. So half of the fleet costs about 5 s, and not reliably less.
An assignment of all of a pool's handoffs at once, 0.2 s after the loss, might gain more. It was not built.

## On real processes

`nobleflow bench workloads/half-lost.toml --tls --scale 0.04 --routers 4` at c9f3b663, on 11 cores of a quiet machine, with the new seeds 4101 to 4103. All three runs were valid, and had no violation.

| | Stall p50 / p99 / longest, s | Streams | Unaffected p99, s |
|---|---|---|---|
| 4101 | 2.53 / 4.30 / 5.44 | 677 | 1.05 |
| 4102 | 2.25 / 4.13 / 4.68 | 616 | 0.97 |
| 4103 | 2.45 / 4.36 / 4.83 | 645 | 1.06 |

**That meets the aim of 5 s,** on a fleet of twice the simulated size. No affected stream was interrupted. The unaffected streams' p99 is four times the simulated one, which we have not explained.
The rejections and the first tokens of these runs were not kept.
