# The latency of a takeover

**The targets are missed.** They were a stall of 0.45 s at p50 and 0.8 s at p99 on one machine, and 0.6 and 1.1 s at the peak's load for each process. The chain of a recovery has fewer steps now.
On one machine the median stall is 15 to 30% shorter than in 0.6.0, partly because of the host, and at the peak's load it is no shorter. The successor's CPU time sets it.

## Problem
A killed router's streams stalled for 0.73 to 0.99 s in the median, against a limit of 0.15 s and 0.47 s in release 0.4.0. [Earlier work](takeover-work.md) had
counted the successor's messages in a simulator. Nobody had timed the steps on real routers.

## Where the time went
`python -m benchmarks.takeover_trace` records every message of the survivors for 2 s after the kill, and dates each stream's steps. These are three runs of 118d3b24, with
16 routers at scale 0.18 on a quiet 32-core machine, and about 640 streams on the killed one. A sampler ran in each router, which lengthens the later steps.

| Median seconds after the kill | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The first survivor sees a reset | 0.03 | 0.04 | 0.03 |
| The successor leads; it has started all streams | 0.37; 0.48 | 0.07; 0.21 | 0.06; 0.18 |
| The worker's `Hello` is read | 0.12 | 0.12 | 0.10 |
| The client's request is read | 0.26 | 0.26 | 0.26 |
| The leader has the subscription | 0.65 | 0.53 | 0.44 |
| The leader has the client's proof | 0.84 | 0.96 | 0.67 |
| The leader has asked again for the tokens, and has them | 0.89 | 1.17 | 0.85 |
| The client's router has the tokens | 0.96 | 1.37 | 1.05 |

**A recovery is a chain of about 20 steps, and each waited for a pass of a saturated event loop.** Seven belong to the election. The successor was 98% busy for a second, with passes of
50 to 200 ms, and spent 0.35 to 0.6 ms on each stream in a flat profile. So the stall is the number of steps times the length of a pass, and the pass grows with the work.

## Changes
| Change | What it removes |
|---|---|
| For a second after a link reset or a large takeover, proposals, log writes and new clients wait for no tick, and output leaves before a timer's work and within a long pass. | Up to a tick for each step |
| A worker's connection is read at once until its restored job has a token. | Up to 0.1 s of [alternating reads](alternating-reads.md) |
| The successor announces itself first. A stream gets its leader with its first message, or within a budget. | One pass of 0.1 to 0.14 s, and the check of all readers that such a pass causes |
| The leader keeps an inherited stream's *early runs* for 1.5 s, in front of the fence, and passes them on when its reader is verified. | Two steps, a second `AssignJob`, and the second report that its revoked lease caused |
| While its leader is busy, a returning client is verified with the first bytes of its status line, before the check for a deletion ends. The commit of its first tokens also ends that check. | The ledger's round trip, a median of 50 ms |
| The second probe follows the first one's flush. | A [delayed ACK](delayed-acks.md) of 40 ms. In a busy pass the 1 ms timer ran first, so both probes shared a segment. The median verification fell from 31 to 8 ms. |
| A peer link has a second descriptor with a high number. Linux closes a dead process's descriptors from the highest down, so the links used to close after all clients. | With 2,000 sockets, the first link closed after 56 to 63 ms instead of 103. Under load, a successor led after 0.04 to 0.07 s instead of 0.07 to 0.19. |
| A broken link is reported in the pass that sees it. | Two passes. Not timed by itself. |
| Standbys of inherited streams wait 1.5 s, empty tokens are counted in a kernel, and a commit visits only the waiting streams that it has tokens for. | About 0.1 ms for each stream, by the profile |

The rule for a returning reader is unchanged: it must acknowledge data that was written after the leader learned of it. Early runs are charged only when they pass the fence.
A commit confirms the leader only if its entry was cut after the subscription began, because an earlier one may have been acknowledged before a later leader's deletion.

## Results
The benchmark is `storm-with-router-crash` with TLS, on 16 routers at scale 0.18, alternately on a 32-core machine. All six runs of the result (317e126f) and of 0.6.0 were valid, without a violation or a rejection.

| Seed | Stall p50 / p99, s: 0.6.0 | The result | µs per token | The virtual CPUs' wait for the host, s |
|---|---|---|---|---|
| 8301 | 0.67 / 0.87 | 0.55 / 0.81 | 21.3; 19.8 | 13.2; 0.9 |
| 8302 | 0.68 / 0.97 | 0.58 / 0.91 | 20.7; 20.8 | 6.4; 3.6 |
| 8303 | 0.61 / 0.83 | 0.43 / 0.71 | 22.4; 20.3 | 7.5; 1.4 |

One run of three meets the target. The host delayed 0.6.0 more in every pair, and an undisturbed run of it below had 0.51 / 0.79 s, so the gain is not established.
The storm's p99 was 0.76, 1.16 and 0.91 s, against 0.83, 0.96 and 0.81 s.

These earlier runs had **two** open segments in each process (6c422990):

| Seed; the host | Stall p50 / p99, s: 0.6.0 | Two segments | µs per token: 0.6.0; two segments |
|---|---|---|---|
| 8101; stole much time | 0.73 / 1.82, invalid | 0.83 / 1.17 | |
| 8102; quiet | 0.51 / 0.79 | 0.50 / 0.77 | 18.6; 20.1 |
| 8103; stole some time | 0.68 / 0.97 | 0.77 / 1.10 | 21.3; 23.7 |

The new version had no violation and refused nothing. [Eight routers at the peak's density](time-budget.md#the-killed-router-against-060) showed no gain either.

## One segment or two
0533fbd4 gave a busy process two open segments with the same members, and each follower took one over. That halves a successor's work. These are traces of the same workload, without the sampler.
The trace's clock starts at the kill, so its figures are not the benchmark's stalls.

| First token after the kill, median (p90), s | 0.6.0 | One segment | Two segments |
|---|---|---|---|
| Seed 8201 | 0.70 (0.86), with stolen time | 0.84 (0.92) | 0.39 (0.49) |
| 8202 | 0.66 (0.70) | 0.54 (0.67) | 0.48 (0.65) |
| 8203 | 0.61 (0.70) | 0.67 (0.86) | 0.57 (0.72) |
| 8204 | 0.43 (0.61) | 0.45 (0.53) | 0.43 (0.55) |
| Routers' CPU time against 0.6.0: calm; storm | | 1.00; 1.04 | 1.05; 1.09 |

On eight routers at the peak's density, one valid pair had 0.77 / 1.19 s with one segment and 0.70 / 1.24 s with two, at 20.2 and 21.0 µs per token.
**A process has one open segment again.** Two gained 10 to 20% in the median and nothing at p99, and they cost about 5% of the CPU time for every token.

[Later runs at that density](time-budget.md#one-open-segment-or-two) lean against this decision. The valid ones had 0.77 / 1.19, 0.88 / 1.60 and 1.14 / 4.12 s with one segment, and 0.70 / 1.24, 0.72 / 1.37 and 0.69 / 2.03 s with two.
Their machines were noisy, and none ran 0.6.0 beside them. **Whether one segment is slower than 0.6.0 there is open.** The whole peak was not run with one segment.

The election by headroom was not timed by itself. Its threshold changed together with the number of segments, from 0.08 to 0.2.

## Tried and rejected
| Option | Result |
|---|---|
| Slices of 3 ms for the queue of new connections | A returning client reached the router's core after a median of 401 to 648 ms, instead of 171 to 344 ms. |
| One shared flush for all returning workers | A tenth fewer frames, and no shorter stall. It was committed and reverted. |
| Verifying every returning client early | [A resume that got 503 was charged](bugs/resumes-1-refused-resume-is-charged.md). It now happens only while the leader is busy. |
| One subscription, with the reader verified before it | It saves a round trip, but a reader would then prove itself with data from before the leader knew it. Not built. |
| A segment's streams as one table in one message | Not built. The frames to a peer already share a write, and the profile has no large part to remove. |

## Wrong guesses
- **That the number of steps set the stall.** Removing steps moved the queue. On a short workload with light load the median fell to 0.37 to 0.51 s, and the full benchmark did not follow.
- **That the first table was a baseline.** Its last step took 0.96 to 1.37 s, and 0.6.0 without the sampler took 0.43 to 0.70 s, so every later run looked like a gain. The sampler, the host and
  the fixes since 0.6.0 all differ between them, and were not separated.
- **That 0.6.0 needs 0.73 to 0.99 s.** On a quiet host it took 0.51 s. The host's state changes the result more than any of these changes does.

## What stands in the way
- **The successor's CPU time.** It is about 95% busy for 0.7 s, with about 0.3 ms for each stream in a flat profile, beside its own load. Only dividing the streams among many more successors would change that by a large factor.
  A segment has two followers, so that takes more segments, and each costs log writes and messages all the time.
- **The clients' round trips.** A reconnection with TLS, the request and the reader's proof put the p99 at about 0.6 s for this workload's clients. The goal of 0.6 s has no room for the routers.
- **Both followers need idle time,** because each needs the other's vote.
