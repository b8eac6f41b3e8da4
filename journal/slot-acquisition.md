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

## What failed

We aimed at half of the 138 constants and a third fewer than 4,600 lines. Neither fell: the package has about 5,100 lines and as many
constants as before. We had guessed that most were idle tuning. But about two thirds are timeouts and limits that a promise or a hostile
case needs, which a model of stalls cannot evaluate, and [worker trust](worker-trust.md) and the new costs added as many as the
single state machine removed. The constants of the fair shares and of the loss alarm were not tried.
