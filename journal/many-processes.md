# Costs of many processes

## The question
At the peak, with 64 processes, a token [still cost 17 µs](time-budget.md#after-the-changes), and each run had 200 to 290 stalls of an event loop by its own code. We expected costs that grow with the number of peers.

**The profiles show none, and the changes below save only about 2% in a storm.** The goal of half of 0.4.0's cost is still missed.

## What the peak's last run shows
| Source | Finding |
|---|---|
| 5,793 samples of `py-spy` on two machines | Writes to clients and workers are 22% of the samples, and reads 10%. Received peer frames are 6% with all that they cause, and sent ones about 2%. No function of the membership has 0.4%. Three routers have the same shape. |
| The 291 stalls by own code | About two thirds were on one machine. Their median is 0.13 s, and their stacks are spread like the ordinary profile. So they are passes of a slow, saturated process, and not one long function. |
| Stacks that are more frequent in stalls than in the profile | The check of every reader's socket after a late pass (6 stalls), snapshots (5) and the scrubber (4) |

`py-spy` failed to read a sixth of its samples, mostly in short calls, so it understates the interpreter.

## Changes
Ten TLS routers ran a storm with 5,500 tokens/s each on four busy cores, which magnifies a process's fixed cost. The sampler of `benchmarks.cpu_budget` took one run before and one after. The cells are percent of
the event loops' samples. The totals of the two runs were equal within their noise.

| Change | Before | After |
|---|---|---|
| A process asked six routers for their secrets' versions every second, although those change a few times a year. The gossip now carries a digest of 24 bits, and a router is asked when that changes, and every 30 s. | 0.55, and 10.6 of 246 frames a second | 0.09, and no frame |
| A received frame schedules the shared reply only if something is to be sent. Most are entries and their acknowledgements, which have no reply then. | 1.38 | 1.02 |
| A healthy warm standby's report no longer runs the whole handoff. | 1.54 | 1.34 |
| A round of gossip skips the search for revived and unknown peers if it has none. | 1.20 | 1.06 |
| The sum of the peers' loads is kept until the next round. | 0.15 | 0.17. It was 0.4 among three fuller routers, which were not sampled again. |

The digest is a level, so it also works after a partition or a restart, which an announcement would not. An earlier release drops its column, and a router whose digest reads 0 is asked in every comparison.

On three routers in calm times, the old and the new code [ran alternately](structured-output.md#a-wallets-first-use) at 16.8, 14.7 and 14.0 µs per token, and 16.5, 14.0 and 14.3. That is no measurable gain.

## Examined and not built
| Option | Why not |
|---|---|
| Session tickets, another certificate, another key exchange | The workloads' clients resume no session. The certificate is already ECDSA P-256, and the client chooses the group. |
| Garbage collection | It is 0.15% of a router, and caused no stall at the peak. |
| Pings encoded in a kernel | An estimated 0.7%. It would be a second encoder for one frame. |
| Sending entries to the second follower less often | About a fifth of a process's frames by calculation, but each commit would then wait for one particular follower. |
| One poll for closed sockets after a late pass, instead of a call for each reader | An estimated 3 to 5% of a saturated process only. Billing depends on that check. |
| Snapshots between two ticks | One takes about 6 ms, in about 1% of the ticks. It may shorten the added latency's p99 by a few milliseconds. |
