# The priority tier

## Problem

A standby for every stream makes all answers about 15% longer, but some users would choose one. `"service_tier": "priority"` was accepted and ignored.
With a tenth of the streams asking, the aim was a p99 stall of 0.55 s in the storm and 0.9 s in the burst, and other answers at most 4% longer.

## The permission

| Option | Why or why not |
|---|---|
| A column of the wallet | It needs a migration, and the ledger's answer arrives after the first slot is sought. |
| A claim in the API key | It could be withdrawn only by revoking the key, and earlier routers would reject such keys. |
| **A reloadable setting, `priority_wallet_ids`** | It is granted and withdrawn within seconds, and `status` shows routers that differ. It suits hundreds of wallets, or all, and not a million. |

The stream's journal stores the tier that it got, so every router reports the same one. It is not part of the request's hash: a repeat after a withdrawal must still match.
As in OpenAI's APIs, a response has the field only if its request had, so other streams' chunks do not grow. Release 0.5.0 ignores the field, and serves the default tier.

## The policy

The standby starts with the first worker's prefill, ignores thresholds and pacing, and is evicted last. It weighs the round trip ten times as much, and is topped up every second.
The fence comes after 0.45 s, because a silent worker's stall cannot be shorter than the fence. That costs a volunteer with a short outage the pay of such a stream more often, which was not measured.
In a burst, a priority handoff keeps the calm day's target and asks the neighbors, which with the tuning took its p99 from 1.26 to about 0.8 s.

Keeping new streams' prefills off the standby's worker gained 0.016 s in the storm, and was left out.

## The result in the model

`python -m tests.simulation.fleet.model priority-streams --scale 1 --pools 64 --duration 280 --seeds 51 52 53`, against two of those seeds of `game-release`:

| | Storm p99, s | Burst p99, s | Mean duration, s | First token p99, s | Discarded, % |
|---|---|---|---|---|---|
| Priority streams | 0.554 | 0.94 | | | |
| The others | 0.855 | 1.48 | 16.89 | 2.66 | 8.1 |
| Without the tier | 0.789 | 1.48 | 16.73 | 2.31 | 7.2 |

Both aims for the stall are just missed. On a calm day the other answers took 3.6% longer, on the tuning seeds. **In a storm the others' p99 rises by 0.07 s,** because priority standbys take slots from theirs.

### Another weight for the standby's neighbors

Six single changes ran at scale 0.25 with seeds 61 to 63, where the storm's p99 was 0.552 s. A fence after 0.35 s changed nothing, so the fence does not set the p99. Other weights for exposure, risk and the round trip gave
0.547 to 0.556 s. Only a `priority_stream_cost` of 4 instead of 1 gained more, with 0.540 s, so it was repeated at full scale:

| Seeds | `priority_stream_cost` | Priority: storm p99, s | Burst p99, s | Others: storm p99, s | Mean duration, s |
|---|---|---|---|---|---|
| 51 to 53 | 1 | 0.554 | 0.94 | 0.855 | 16.89 |
| | 4 | 0.549 | 1.04 | 0.861 | 16.94 |
| 54 to 56 | 1 | 0.551 | 1.02 | 0.856 | 16.88 |
| | 4 | 0.548 | 0.91 | 0.859 | 16.93 |

It stays at 1. The 4 ms would cross the aim, but the other streams lose as much, and their answers take 0.3% longer. The burst's p99 varies by 0.1 s between sets of seeds, and missed its aim in all four rows.

## On real processes

One valid run with TLS on four routers at scale 0.03, on a machine that also ran the test suite. Its storm had ten times the usual rate for 130 s, with workers that return after 8 s, and a router was killed after it.
No stream was interrupted, and there was no violation.

| Stall p50 / p99, s (streams) | Priority | The others |
|---|---|---|
| The storm | 0.42 / 0.70 (103) | 0.57 / 1.22 (935) |
| The killed router's streams | 0.65 / 0.83 (50) | 0.65 / 0.87 (521) |
| Unaffected | 0.23 / 0.59 (1,790) | 0.23 / 0.59 (15,510) |

So the tier shortens the stall of a lost worker, and does nothing for that of a lost router. The run cannot judge the aim of 0.55 s: it has too few streams, and even the unaffected ones exceeded it, which we did not explain.
