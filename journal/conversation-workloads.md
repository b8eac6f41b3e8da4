# Conversation workloads

This entry describes the routers before they [used the caches](conversations.md).

## Problem

About half of a chat service's requests are later turns, but every workload was single-turn, and simulated workers kept no
context. So nothing could show what a cache or affinity gains. Priority streams, reused connections, and outages that
always hit the same workers could not be measured either. `workloads/README.md` defines the new fields.

## Decisions

**A conversation lives in one load process.** A later prompt contains the delivered answer, which only that process has.
The alternative, an answer that is a function of the seed, would end the checker's method: two assignments must diverge.
The cost is that a later turn may connect to another host's router.

**`wallet_hash` is computed in the schedule, from predicted durations.** Two designs with live counts were rejected
without being built. A balancer in each load process would see about 60 streams for each router at the peak, whose noise of
13% is far above the bound of 5%, so the hit rate would depend on the number of processes. Counts shared through the
coordinator would be a second old. With either, a dead router has no streams, so it would be the only one below the bound
and would get every first attempt, unless the benchmark also had health checks. The cost of the schedule is that it does
not react to a slow router, and that the real counts follow the bound only roughly:

| Busiest router's open streams over the mean, p50 / p99 of 420 seconds | `wallet_hash` | `random` |
|---|---|---|
| `conversations`, 111 streams a router | 1.05 / 1.13 | 1.10 / 1.24 |
| `long-conversations`, 135 streams a router | 1.04 / 1.11 | 1.08 / 1.21 |

With 16 routers, a later turn reaches its predecessor's router in 95% of cases at scale 1, and in 87% at scale 0.1. With
three routers at scale 0.005 it is 88%. **Small runs therefore understate the hits.** The schedule of scale 1 takes 31 s
and 1.5 GB on each host.

**The worker protocol is unchanged.** `Prepare.cache_scope` and `Accepted.cached_token_count` already carry what the model
needs. Routers that plan with caches will need more: reports of entries, a declaration of extra sequences, and a way to
discard an entry instead of saving it. No router would use them yet. Today a router also forgets a wallet's scope after
eight other wallets on that worker, or a reconnection, so most of a host cache is unreachable.

**The cache is Python, and runs only at `Prepare` and `Stop`.** The native steps did not change. While a standby is in an
extra sequence, fewer steps are lent, so that it is stopped in the same step as without native code. The differential test
in `tests/load/test_offload.py` fails without that limit.

**With Chat Completions, the cache compares words.** A client gets no token ids, so a worker's own answer comes back as
text. Entries store the lowest id of each word, which is what the benchmark's tokenizer makes of that text.

**The checker has two rules.** A reuse of another wallet's tokens is the harm, but wallets' prompts share no prefix, so a
router that gave everyone one scope would almost never cause one. `shared_cache_scope` reports the router's mistake itself.
A router that was changed to do so caused 32 violations of that rule in 5 s, and none of the other.

## Checks

Drawn at scale 0.1, against the separate simulation that the workloads were designed with (in parentheses):

| | Later turns | Prompt mean / p50 / p95 | Earlier turns' share of prompt tokens | Mean answer |
|---|---|---|---|---|
| `conversations` | 48.0% (48) | 1,222 / 976 / 3,072 (1,230 / 990 / 3,080) | 67.4% (67) | 609 (606) |
| `long-conversations` | 47.5% (48) | 2,392 / 1,412 / 8,283 (2,410 / 1,430 / 8,260) | 64.2% (65) | 619 (619) |

All 31 earlier workloads, at scales 0.002 and 0.02, have the same requests, wallets, workers, faults and division among
hosts and processes as with 0.4.0, and the first 20 prompts of each are identical in both APIs.

## Baselines

The routers are those of 0.4.0: three of one process, with SQLite. **The machine was shared.** Up to five runs used the
same four cores of a busy 32-core virtual machine, so the CPU figures are rough. All runs were valid. All but the last row of the first table had no
violation and no interruption.

`nobleflow bench workloads/FILE.toml --scale 0.005`: 150 workers, all 960 s, about 8,000 measured streams, one run a row. Times are
seconds, p50 / p99. The storm and the burst each affect only 15 to 25 streams, so their stalls are given as p50 / maximum
and are no estimate of a p99.

| Workload, routers, API | Hits | Cached tokens | First token | Of later turns | Prefill (copies) | Relayed | Overload | Unaffected stall | Storm | Burst |
|---|---|---|---|---|---|---|---|---|---|---|
| `conversations`, `wallet_hash`, native | 1.0% | 1.1% | 1.20 / 3.17 | 1.58 / 3.30 | 13.4% (1.4%) | 2.1% | 0.01% | 0.19 / 0.26 | 0.61 / 1.05 | 0.64 / 1.14 |
| `conversations`, `random`, native | 0.4% | 0.5% | 1.21 / 3.15 | 1.58 / 3.34 | 13.5% (1.3%) | 2.6% | 0.01% | 0.19 / 0.27 | 0.68 / 1.84 | 0.54 / 0.93 |
| `conversations`, `wallet_hash`, chat | 4.0% | 3.1% | 1.22 / 3.16 | 1.55 / 3.26 | 13.2% (1.3%) | 2.3% | 0.00% | 0.19 / 0.26 | 0.62 / 1.44 | 0.61 / 1.46 |
| `long-conversations`, `wallet_hash`, native | 2.0% | 1.9% | 1.82 / 11.10 | 2.80 / 11.45 | 24.8% (1.8%) | 16.3% | 4.70% | 0.24 / 0.72 | 0.48 / 2.17 | 3.10 / 19.67 |
| `long-conversations`, `random`, native | 1.0% | 1.0% | 1.82 / 10.87 | 2.81 / 11.29 | 24.9% (1.8%) | 13.1% | 4.60% | 0.24 / 0.72 | 0.53 / 2.77 | 1.95 / 9.56 |
| `long-conversations`, `wallet_hash`, chat | 3.0% | 2.4% | 1.85 / 11.17 | 2.69 / 11.33 | 24.8% (1.8%) | 14.7% | 4.78% | 0.24 / 0.72 | 0.55 / 3.50 | 1.64 / 8.53 |

Today's routers gain almost nothing from the caches, and pay 1.3 to 1.8% of the workers' time for copies. They have no
affinity for `prompt_token_ids`, and with messages they remember one conversation for each slot. The design's simulation of a
host cache without affinity gave 2% and 0% hits, and later turns' first tokens of 1.39 / 2.61 and 2.77 / 12.3 s, without the
routers' own delays and on pools six times as large.

**The last row had 21 violations, all in the first 31 s of its warm-up:** 12 streams of one router were interrupted
(`early_interruption`), 9 of them beside a free slot. The benchmark's integration tests were starting several more clusters on the same
four cores then. The routers' event loops stalled for up to 1.5 s at a time, and the load process for 0.45 s. Dozens of workers
accepted each of those streams, and each was stopped again without an epoch. The other 930 s had no interruption. It looks as
if a starved router gave up every candidate before it read the acceptance, but this was neither diagnosed nor reproduced.

`nobleflow bench workloads/evening-peak.toml --scale 0.01 --tls --duration 60 --warmup 25`, with seeds 1, 2 and 3, and the
three rows in turn:

| Load generator | Reused | Its CPU, µs per token | Server CPU, µs per token | First token p50, s | Added latency p99, ms |
|---|---|---|---|---|---|
| 0.4.0 | 0 | 13.5, 15.9, 15.3 | 26.8, 31.5, 30.5 | 1.08, 1.03, 1.07 | 79, 75, 89 |
| With the new fields unset | 0 | 13.5, 14.9, 15.8 | 26.3, 28.8, 31.0 | 1.07, 1.04, 1.06 | 72, 79, 73 |
| `connection_reuse_share = 1` | 91%, 93%, 91% | 12.9, 12.9, 13.9 | 24.9, 24.2, 26.6 | 0.94, 0.90, 0.95 | 74, 79, 109 |

The new fields cost the load generator nothing that these runs can resolve: the means are 14.9 and 14.7 µs. Reused
connections lowered the servers' CPU per token by 5 to 16%, and the first token by 0.11 to 0.14 s, which is about the two round
trips of the handshakes.

## Two false alarms

**Retention.** The checker assumed 600 s. A run of 100 s with `retention_seconds=30` had 464 violations, all from final
reads that rightly got 410. The history now records the routers' retention and resume window, from their commands. The same
history has no violation with the right values. A retention above 600 s is now checked too, which it was not before.

**The drain.** It ended 300 s after the arrivals, whatever the workers did, so prompts of 100,000 tokens gave 8
`no_end_marker` in 20 streams. There were three options:

| Option | Why not |
|---|---|
| Excuse a stream whose worker was still prefilling | Its first token and its stall would stay unmeasured, and the rule would get an exemption. |
| Compute a longer limit from the longest prompt and the slowest worker | It is about three hours for `misbehaving-wallets`, and a stream that really hangs would be reported only then. |
| **End 300 s after the last progress of any worker** | Chosen. It covers long answers too. |

Jobs that start over 300 s after the arrivals do not count, so endless handoffs still end in `no_end_marker`. The same run
now drains until 640 s with no violation, and measures a first token of 354 s at the median.
