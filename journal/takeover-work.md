# The work of a large takeover

## Problem
At the peak, a killed router's streams [stalled for 1.28 s at the median and 1.9 s at p99](time-budget.md), against a limit of 0.15 s. For 0.9 s of that, the client and the worker were already back.
The successors' logs showed passes of their event loops of about 0.2 s each, for over a second, nearly all of it CPU time.

[Our model of a takeover](two-followers.md) had predicted 0.8 s. It charged 25 µs for a message and 100 µs for a frame. A profile of the real code in the simulator gave about 0.5 s for a successor's 5,500 messages
and 940 resumptions, in a flat profile. So the model now charges 70 µs for a message, 100 µs for a resumption and 25 µs for a periodic check. The 50 µs for a frame are an estimate.

**With those costs the model showed a feedback loop that it had hidden.** Once a pass takes as long as a holder's retry interval, requests are repeated while they wait in the leader's socket. Each repetition
makes the next pass longer. Among 16 routers, a stream cost the successor 2.5 deletion checks, 3.6 job reports and 2.3 subscriptions, where 0, 2 and 2 are needed.

## Changes
| Change | Why |
|---|---|
| A job's lease is granted in the frame of the commands that its report caused. | The second report only confirmed that those commands had arrived. A frame is lost as a whole, and then the job reports again. |
| A leader of 100 or more inherited streams announces itself to every process, with the time for which it will be busy. | Few searches then go to all members, and they need no probes. |
| Readers of a busy leader [check for a deletion](deletion-lookups.md) at the ledger, in batches. After 0.3 s they ask the members too. | It removes a message for each stream and a round trip to the follower. A resume still needs no ledger. |
| Requests to a busy leader are repeated 0.2 s later. | A repetition over TCP only helps if the first request was ignored. |
| Inherited streams get no periodic check for up to 0.6 s. | None of their leases can have expired by then. |
| The successor passes all new clients to its siblings meanwhile. | New requests are about a third of its own load. |

`python -m benchmarks.takeover --routers 32 --streams 940`, seeds 21 to 23:

| Simulated | Stall p50, s | p99 |
|---|---|---|
| Before | 1.54, 1.97, 2.57 | 1.72, 2.14, 2.76 |
| Only the early grant | 1.30, 1.24, 1.86 | 1.36, 1.34, 2.00 |
| Only the ledger's check, for every reader that knows the leader | 1.07, 1.29, 1.49 | 1.26, 1.45, 1.75 |
| Both | 0.89, 1.04, 1.24 | 1.07, 1.22, 1.28 |
| **All but the siblings** | **0.74, 0.81, 0.84** | **1.01, 1.01, 1.01** |
| - with the usual repetitions | 0.79, 0.84, 0.84 | 1.04, 1.03, 1.02 |
| - with the usual checks | 0.81, 0.84, 0.86 | 0.99, 1.09, 1.06 |
| All, with every process 38% busy instead of 60% | 0.68, 0.72, 0.72 | 0.94, 0.93, 0.93 |

The model has no siblings, so the last row only bounds their gain: it relieves all processes. Its "before" is worse than the real run, and very sensitive to the seed, as a feedback loop is.

A takeover of fewer than 100 streams behaves as before. It fits between two ticks, and there the leader's own check is as fast as the ledger's.

## On real routers
Each row is one run [at the peak](time-budget.md#after-the-changes). They had different hosts or seeds and none was valid, so they are no pairs.

| Run | Streams of a killed process | Successors led after, s | Stall p50 / p99, s |
|---|---|---|---|
| 2, before | | About 0.55 for one of the four | 1.24 / 1.90 |
| 3, with the changes above | 1,000 to 1,130 | 0.17, 0.27, 0.28, **0.66** | **0.90 / 1.46** |
| 4, with the early election, and with shifting on | 1,270 to 1,310 | 0.30, 0.32, 0.47, 0.52 | 1.13 / 2.26 |
| 5, with alternating successors | About 1,120 | Five within 0.27; 0.59, 0.62, 0.66 | 0.98 / 1.83 |

**The target of 1.1 s is missed, and the model is still too kind.** In runs 4 and 5 a successor was on the slowest machine, whose cores were 85% busy before the kill. In run 4 its passes took 0.35 s each for 2 s, which is
long enough for repetitions again.

### An early election
The processes of a killed router close their sockets over 0.05 to 0.35 s, and in run 3 a few resets arrived only after 0.5 s. An election needed the reset at *both* followers, so one of the four
waited for the election timeout, and then for the searches that had queued meanwhile. That quarter of the streams set the p99.

Now a pre-vote says that it follows a link reset. A follower that gets one waits for only 0.2 s of its leader's silence instead of 0.5 s. A running leader's next heartbeat cancels that. In run 4 all elections
ended within 0.34 s.

### Alternating successors, which we removed
A busy process often has a sealed segment beside its open one. Commit 70b50ad9 swapped the followers' order from one segment to the next, so that both share a takeover at no cost in ordinary operation.

| Simulated: 1,270 streams, processes 50% busy, seeds 21 to 23 | Stall p50, s | p99 |
|---|---|---|
| One successor | 1.17, 1.02, 1.06 | 1.29, 1.23, 1.23 |
| Two, with half of the streams each | 0.94, 0.93, 0.79 | 1.05, 1.02, 0.94 |
| Two, with a quarter and three quarters | 0.84, 0.91, 0.86 | 1.04, 1.02, 1.04 |

Run 5 did not confirm that. Three of its eight segments started to serve only after 0.6 s, probably because a first commit then waits for the other successor, which is already flooded. That was not traced.
The gain would also hold only for about 25 s of each 60, and the workload's kill happens to fall when the two segments are equal.

## The successor with more headroom
The slowest machine set the p99 twice, although the other follower had the same state. Both followers already compete in a pre-vote, in which the members' order broke the tie. Now each request also carries
its sender's busy ratio, and the second follower wins if it is less busy by 0.08. Ratios below 0.5 count as 0.5, so a quiet cluster keeps the order that spreads a router's segments.

Each side keeps the value with which it began to compete. With present values, or with those of the gossip, the two could rank each other differently, and both yield or neither. A request of an earlier release has no
ratio, and then both use the order. A longer log still wins, so safety is not involved.

| `python -m benchmarks.takeover --routers 16 --streams 940 --first-slowdown 1.4`, seeds 21 to 23 | Stall p50, s | p99 |
|---|---|---|
| The first follower takes over (`--hide-busy-ratios`) | 1.19, 1.14, 1.21 | 1.42, 1.35, 1.47 |
| **The less busy one does** | **0.84, 0.84, 0.84** | **1.09, 1.06, 1.09** |
| No slow follower (seed 21) | 0.74 | 1.04 |

That is the model, with the first follower 84% busy and all others 60%. It gains nothing if both followers are slow.

## Standbys of inherited streams
A real successor of about 340 streams was sampled for 1.2 s after a kill in a storm, among five routers. About 22% of its samples were for the takeover, or 0.5 ms for each stream, as the model assumes.
**Another 3% were searches for warm standbys,** which every inherited stream began as soon as its reader returned. They now wait until the successor's busy time has ended, and then start by their rank, 96 a second.
Priority streams do not wait, and neither does any stream while the fleet is calm, when few qualify. The gain in the stall was not measured.

## Not built
| Option | Why not |
|---|---|
| Two open segments with the same followers, one for each of them to take over | It halves each successor's messages, and the earlier finding that this does not help came from the wrong costs. But each is then the other's only follower, and a second entry in every tick costs about 1.5% of all CPU time, by calculation. |
| Choosing the followers by their machines' headroom, when a segment opens | That knowledge is up to a minute old at the kill, and each change of followers seals a segment. [The election](#the-successor-with-more-headroom) uses the present values. |
| One subscription instead of two | The second proves that the client is still there, and billing depends on it. |
| Finishing the first streams before starting the next | It would halve the median, and leave the p99. |
