# One state machine for every slot

## Problem

Four places chose a pool, three modules wrote a pool's fields, and standbys had an eligibility check of their own, which let another
model's worker continue a stream. The search asked one pool at a time, so beyond about 330 processes it could not finish in 10 s.
One denied handoff also stopped a pool's admission for 1 s, even if the handoff was no longer needed.

## Design

An acquisition asks the local pool, and then waves of other pools, each as wide as all before it. A row of a policy table gives each
purpose its limit, its victims and its retries. In a test with 1,024 pools, the only free slot is found within 2 s: when it has just
become free and gossip takes 1.25 s, when all other pools advertise useless slots, and when they do not answer.

| Question | Options | Choice |
|---|---|---|
| How do other pools leave a slot for a waiting handoff? | Pause admission after a denial; reserve for each denied receipt and withdraw it; gossip a count | The count, of searches older than 0.5 s. It needs no message, and reaches pools that were not asked. |
| Which pools does a new stream ask? | Up to five, neighbors first, rejected 34% when one router got all requests. Four neighbors and four others rejected 0.7%. | Two neighbors and six of all: under 0.1%. An even load at 90% sends no message beyond the neighbors. |
| How does a long prompt find an idle worker? | Hold a slot and search for a better one; or deny it as contended in the first round | The denial, which admission already had. It removed a state, two message fields and two constants. |

## A late answer is no denial

On a busy machine, a fleet of one worker with four free slots once answered 429. The simulator showed three ways to that, and the
run's record does not tell which it was.

| Cause | Now |
|---|---|
| The worker's report was late as the request arrived. | A pool of which at least half is late answers `suspected`, and the request waits as one below its share does, for up to 2 s. |
| It became late during the hold, and was then excluded. | The same wait, which clears the exclusion. |
| Its pool answered after 0.15 s, and was then also skipped for the next request. | A round fails only when all have answered, or after 0.5 s. Only searches that repeat skip pools. |

Waiting for *any* late worker was rejected on paper: a full fleet always has one, so every refusal would take 2 s and 20 rounds.

## What each rule gains

From the [fleet model](standby-cost.md), two seeds for each figure, on the intermediate policies named there. A storm's figure is the
number of its 1,850 affected streams that stalled for over 0.9 s. Differences under 12, or under 0.1 s in a storm's p99, are noise.

| Rule removed | With it | Without it | Outcome |
|---|---|---|---|
| A double sample of workers while standbys run | 37 | 42 | Deleted |
| Half of the remaining sample | 25 | 35 | Kept |
| Costs for delaying and evicting a standby | 37 | 53 | Kept |
| The cost of a fast worker's last slot | 37 | 47 | Kept |
| Four small corrections, together | 25 | 44 | Kept; not measured singly |
| The reserve of fast workers | 37 | 38 | No gain shown, in bursts either. Kept, because it is a released setting. |
| Load sharing | p99 1.05 s | 1.14 s | Kept |
| Quicker offers from neighbors | p99 1.05 s | 1.04 s | No gain shown. Kept, because it is a released setting. |
| Limits on standbys that start at once | Dip 13.5% | 21.6% | Kept |
| Higher handoff thresholds in a burst | Burst p99 1.47 s; `third-lost` 3.98 s | 1.56 s; 4.54 s | Kept |
| Preempting a first prefill to halve a long stall | `third-lost` 3.98 s | 4.21 s | Kept |
| The speed exponent and the cost of disruptive prefills | `long-contexts` 9.2 s | 9.6 s | Kept |

### Predictions and preemption

The same model at c2404e6, with three pools of 312 workers and two seeds. The storm has about 775 affected streams, of which 7 stalled
for over 0.9 s, with a p99 of 0.87 s. `third-lost` has 1,226, with a p99 of 3.13 s.

| Rule removed | Without it | Outcome |
|---|---|---|
| An unmeasured worker counts as 1.5 times slower | 14; 0.97 s | Kept |
| Longer chunks for a handoff | 9; 0.91 s | Deleted |
| 30 ms for a commit in predictions | 9; 0.92 s | Within the noise. Kept, because two seeds cannot exclude a loss at the target. |
| A standby that lacks under 300 tokens counts as ready | 10; 0.96 s | The same |
| A long handoff waits for a typical worker, or preempts a first prefill | `third-lost` 3.67 s | Kept |
| A handoff without any slot preempts a first prefill | `third-lost` 3.13 s | Kept for a fleet without headroom. Its delay is now the offer timeout. |

### Timeouts and limits

A model of stalls cannot evaluate these. Each was switched off or changed alone, against the simulator's tests of its subject. Where those
still passed, we wrote a case for it if we could.

| Rule removed | With it | Without it | Outcome |
|---|---|---|---|
| A lighter wallet is left 0.2% of a pool, not one slot. A flood at the peak's pool size. | No rejection | No rejection, and 8% fewer messages | Deleted |
| The limit for a slow step follows the median slowly. A pool's only worker slows twelvefold, at five times. | The answer takes 7 to 10 s | 29 to 49 s | Kept, with a new test |
| A wallet whose stream ended counts for 1 s. Six beside an endless flood, three seeds. | No 429 | 12, 5 and 12 | The same |
| A full pool is skipped for 0.25 s. 50 handoffs without a slot, among 64 pools. | 2,724 messages/s | 18,936 | The same |
| Requests wait only if one wallet has a tenth of the pool. A load of 160%. | 26,000 messages | 160,000 | Kept |

| Result | Constants |
|---|---|
| An existing test fails | `_SLOW_STEP_FACTOR`, the period of the new wallet's slot, `_MAX_WAITING_WALLETS`, `_DEMAND_MEMORY_SECONDS`, `_FULL_WEIGHT_PREFILL_SECONDS`, `MAX_WAIT_SECONDS`, `_OFFER_TIMEOUT_SECONDS`, `UNREAD_JOB_TIMEOUT_SECONDS`, `_LOSS_MEMORY_SECONDS`, `MIN_IDLE_CONNECTION_SECONDS`, `_MIN_QUARANTINE_SECONDS`, `_FULL_RATE_SEARCH_COUNT`, `_RECOVERY_SECONDS`, `_MAX_IGNORED_MOVES`, `_MAX_UNUSABLE_SHARE`, `_MOVE_AFTER_REPLAY_SECONDS`, the retention of runs, `_ACCEPT_SECONDS`, `_DEADLINE_MARGIN_SECONDS`, `_RESEND_INTERVAL_SECONDS`, `_TEMPLATE_TOKEN_ALLOWANCE` |
| The selected tests pass. Kept, because the worker protocol states it. | `_STANDBYS_PER_ANSWER`, `_REFUSAL_BACKOFF_SECONDS`, `_PREDICTION_TOLERANCE`, `MAX_SLOW_STEP_SECONDS`, `_PING_ORDER_SECONDS` |
| The selected tests pass. Kept unmeasured, because it bounds work or protects a worker's pay. | `MAX_WAITING_REQUESTS_PER_WALLET`, `_MAX_MOVED_SHARE`, `_ISOLATION_SECONDS`, `_MOVE_AFTER_SEARCH_SECONDS`, `_SLOW_PERIOD_SECONDS`, `_SLOW_REVIEW_COUNT`, `MIN_AFFINITY_TOKENS`, sending a quarantine to neighbors ahead of gossip |

## Merged mechanisms

| Before | Now |
|---|---|
| A detector for late frames and a monitor for stalls and slowness | One detector |
| A history bounded by count, penalties bounded by time, and suspicions without a bound | One record for each worker, in one table |
| The job table and the worker's state both wrote the slot counts and ordered the prefill queue | The worker's state does |

A registry's job and a leader's proxy stay apart: they are in different processes, and the leader trusts none of the registry's
deadlines. Holds, acquisition and allocator are likewise a slot's holder, its requester and its owner.

## What failed

We aimed at half of the 138 constants and a third fewer than 4,600 lines. The single state machine left 139 and 5,100, because
[worker trust](worker-trust.md) and the new costs added as much as it removed. The merges, the deletions and the new placement costs brought
that to about 116 and 5,000; five of the constants went only by being derived from others. We had guessed that most were idle
tuning. Of 46 rules tried singly, two were deleted.

- **A passing test suite is no evidence for a deletion.** Four of the five rules that got a case of their own had passed their tests without
  the rule, and gained much. The first case for slow steps showed no gain either, because all its seeds slowed at one phase of the ranking.
- **Two simplifications were wrong.** A quarantine that took effect one message later let a batch of timeouts exceed the limit of a tenth. And
  bounding the searches of invented jobs by the credential's slots let a large enrolment search too often.
