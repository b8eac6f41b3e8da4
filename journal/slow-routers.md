# A slow router slows only itself

## Problem
At [the peak](time-budget.md), the slowest machine set everyone's tail. With 8% packet loss on one of four routers, an independent test of 0.6.0 saw that router take
a killed router's segment from its healthy successor, and unaffected streams stalled for 6.7 s at p99. The aim: with one of eight routers at half speed, stuttering or losing
packets, the stall p99 of the other routers' streams is at most 1.25 times that without the fault.

## Design
**One flag, which the slow process sets itself** (`cluster/slowness.py`). Its score counts the reviews, four a second, in which its timers were over 0.1 s late, or
frames on its links were. Each frame tells its receiver how late the receiver's own frames have been, so the score has both directions. The worst quarter of the links is left out, because
their other end may be at fault. The score has a half-life of 5 s.

| Guard | Without it |
|---|---|
| Most peers must report a third of its score or less, in heartbeats from 1 s after it became late. | A congestion of all routers also stops the gossip, so each compared its new score with the others' old ones. |
| At most a quarter of the routers are slow. One that already is keeps precedence. | The moved load could make the next router late, and so on. |
| Load moves only while the others stay below a busy ratio of 0.9. Peers avoid the process in any case. | The same, among busy routers |
| A takeover excuses late timers. | The successor of a killed router would pass the segment on, to the next successor. |
| It stays slow for 30 s, and probes its neighbors meanwhile. | A lossy router without load sends no frames, and would look repaired. |
| The cluster has 128 streams, and no process of an earlier release. | Too few frames, or no scores, for a comparison |

The first guard comes from a failure, and the others were decided on paper. [The architecture](../docs/architecture.md#slow-routers) lists what the flag changes.

**Timeouts.** A late frame raises the factor for its sender. The common factor rises only if a second router, which is not known to be slow, has been late too. That keeps what
[the overload](overload.md#decision) needs: links that have lost nothing yet are prepared by the others' losses. The 10 s of a search for a worker still follow the latest peer, because that one may have the only free slot.

| Option | Verdict |
|---|---|
| Each peer judges by its own links, as [before](lossy-machines.md) | It remains, as the first and cheapest reaction. But frames are stamped when they are sent, so a stuttering router's are never late. And only the router itself can move its workers. |
| The busy ratio alone | It does not show lost packets, and a stuttering router's stays below the threshold. |
| Avoid the pool, but leave its workers there | An eighth of the fleet would be lost to handoffs and standbys during a storm. It is what happens without headroom. |
| Transfer its own segments too | Not built. Their readers stay on the slow router, so they gain little, and a takeover would delay the successor's streams. |
| Replace it as a follower of open segments at once | Not built. A commit needs only the other follower, and those segments end within a minute. It matters only if that one fails too, and then the replacement no longer waits 5 s. |
| TCP's count of retransmissions | Not built. It would show loss sooner, but the simulator and the tests could not. |

## In the simulator
`python -m tests.simulation.fleet storm:game-release --scale 0.02 --routers 8 --duration 95 --router-fault FAULT`. Its clients cannot be redirected. Its `loss` delays 8% of the frames by at least 0.2 s, which is much harsher
than losing 8% of the packets, because real TCP repeats most of them sooner. "Before" is 118d3b24, and "now" also has a quicker takeover. The figures are those of the seven other routers, with seed 1, or seeds 1 and 2.

| Fault | Unaffected p99, s: before | Now | Dropped worker p99, of about 200: before | Now | False handoffs: before | Now |
|---|---|---|---|---|---|---|
| None | 0.25 | 0.25, 0.25 | 1.46 | 1.18, 1.25 | 9 | 10, 3 |
| Half speed | 0.26 | 0.26 | 0.96 | 1.14 | 8 | 9 |
| Stutter | 0.38 | 0.26 | 1.51 | 1.24 | 10 | 7 |
| Loss | 2.24, 2.60 | 0.26, 0.25 | 2.55, 1.64 | 0.89, 1.15 | 73, 44 | 7, 3 |

| Each part, with seed 1; rows are cumulative | Loss: unaffected p99, s | Mean answer, s | Stutter: unaffected p99, s | Mean answer, s |
|---|---|---|---|---|
| Before | 2.24 | 19.4 | 0.38 | 19.0 |
| A timeout factor for each peer | 2.23 | 19.4 | | |
| Peers avoid the slow process | 0.25 | 19.1 | 0.26 | 19.3 |
| It moves its workers and segments | 0.26 | 18.2 | 0.26 | 18.4 |

So avoidance removes the stalls, and the move returns the workers' capacity, which shortens all answers by 5%. The factor for each peer gains nothing here. It is for a second, silent fault, and only tests show it.

## On real routers
`python -m benchmarks.slow_router`, with TLS, at scale 0.014: about 110 streams for each router, an eighth of the peak's density. The fault lasts from 20 s until the requests have ended, so its onset counts. At "half speed" a router gets 11% of a core, and needs about 15%.
The data was in memory. 0.6.0 and this code, with the quicker takeover, ran at the same time on nine cores of a 32-vCPU Intel guest.

**Only 8 of 26 pairs were valid,** because other work shared the guest and its host stole up to 27% of the time. They are in bold. So no case has the three valid pairs that we aimed for, and neither half speed nor the calm workload has one.
Each cell is 0.6.0; now. Stalls are p99 in seconds. The third kind has only about 100 streams, so its p99 is nearly its maximum, and depends on the seed.

| Workload, fault, seed | Valid | Others: unaffected | Others: all | Others: worker dropped, or router killed | The slow router's | False handoffs per 1,000 | Refused, of 2,300 | First token p99, s | µs per token |
|---|---|---|---|---|---|---|---|---|---|
| **storm, none, 11** | yes; yes | 0.26; 0.26 | 0.59; 0.59 | 0.82; 0.76 | 0.59; 0.62 | 1; 1 | 0; 0 | 3.6; 3.6 | 52; 53 |
| storm, none, 12 | no; no | 8.87; 11.33 | 11.53; 11.91 | 19.37; 19.20 | 6.68; 6.01 | 71; 62 | 1520; 1424 | 19.4; 20.5 | 211; 191 |
| storm, none, 26 | no; no | 1.43; 1.29 | 1.84; 1.52 | 4.46; 3.38 | 1.52; 1.30 | 22; 28 | 267; 213 | 6.9; 6.0 | 73; 71 |
| **storm, none, 32** | yes; yes | 0.26; 0.26 | 0.60; 0.60 | 0.85; 0.96 | 0.60; 0.60 | 2; 1 | 0; 0 | 3.7; 3.8 | 46; 47 |
| storm, half-speed, 11 | no; no | 0.90; 0.69 | 0.90; 0.71 | 2.13; 1.49 | 3.46; 3.42 | 12; 1 | 7; 3 | 7.1; 5.4 | 71; 71 |
| storm, half-speed, 12 | no; no | 0.40; 0.52 | 0.65; 0.61 | 1.00; 0.90 | 2.32; 1.33 | 2; 3 | 11; 0 | 6.6; 5.7 | 65; 66 |
| storm, half-speed, 22 | no; yes | 0.26; 0.26 | 0.61; 0.61 | 1.03; 0.86 | 3.56; 2.76 | 1; 1 | 4; 0 | 6.9; 5.9 | 64; 66 |
| storm, half-speed, 28 | no; no | 0.37; 0.42 | 0.61; 0.62 | 1.08; 1.51 | 0.84; 0.95 | 1; 0 | 5; 1 | 5.5; 4.9 | 49; 50 |
| storm, half-speed, 42 | no; no | 0.65; 0.80 | 0.70; 0.96 | 1.51; 2.75 | 0.93; 0.61 | 3; 5 | 18; 67 | 7.2; 4.5 | 61; 65 |
| **storm, stutter, 11** | yes; yes | 0.33; 0.26 | 0.60; 0.60 | 1.22; 1.20 | 0.85; 1.18 | 0; 1 | 0; 0 | 3.6; 3.6 | 58; 59 |
| storm, stutter, 12 | no; no | 2.25; 2.43 | 2.29; 2.79 | 7.05; 7.43 | 2.54; 2.16 | 25; 38 | 104; 271 | 7.8; 7.7 | 75; 82 |
| storm, stutter, 25 | no; no | 0.52; 0.67 | 0.62; 0.77 | 1.34; 1.42 | 0.66; 0.86 | 3; 5 | 0; 0 | 3.7; 4.2 | 61; 64 |
| **storm, stutter, 31** | yes; yes | 0.31; 0.26 | 0.58; 0.60 | 1.35; 1.26 | 0.55; 0.56 | 2; 3 | 0; 0 | 3.3; 2.9 | 37; 39 |
| storm, loss, 11 | no; no | 0.46; 0.53 | 0.68; 0.60 | 0.79; 1.51 | 2.37; 5.22 | 20; 1 | 0; 0 | 3.8; 3.6 | 59; 60 |
| storm, loss, 12 | no; no | 5.02; 3.65 | 5.68; 5.79 | 8.95; 9.87 | 4.67; 4.40 | 94; 67 | 1198; 1067 | 14.9; 11.6 | 163; 138 |
| storm, loss, 21 | no; no | 0.46; 0.40 | 0.67; 0.60 | 1.03; 1.05 | 3.05; 2.55 | 18; 2 | 0; 0 | 3.8; 3.9 | 74; 75 |
| storm, loss, 27 | no; no | 0.36; 0.35 | 0.63; 0.60 | 1.19; 1.32 | 1.84; 1.85 | 19; 1 | 0; 0 | 3.8; 3.9 | 49; 49 |
| **storm, loss, 41** | yes; yes | 0.27; 0.26 | 0.61; 0.61 | 1.93; 1.33 | 1.80; 1.61 | 11; 5 | 0; 0 | 3.5; 3.5 | 49; 49 |
| **storm, loss, 44** | yes; yes | 0.26; 0.26 | 0.65; 0.60 | 1.08; 1.53 | 2.15; 1.56 | 19; 2 | 0; 0 | 4.1; 3.7 | 52; 51 |
| crash, none, 11 | no; no | 5.69; 3.27 | 6.10; 3.27 | 8.52; 3.04 | 5.60; 2.56 | 59; 23 | 1074; 917 | 14.0; 6.5 | 151; 126 |
| crash, none, 24 | no; no | 0.90; 0.58 | 1.74; 0.69 | 2.11; 0.77 | 1.59; 0.67 | 14; 1 | 58; 40 | 5.2; 2.8 | 62; 55 |
| **crash, none, 43** | yes; yes | 0.25; 0.25 | 0.38; 0.36 | 1.02; 0.95 | 0.30; 0.31 | 2; 0 | 0; 0 | 2.5; 2.4 | 36; 36 |
| crash, loss, 11 | no; no | 2.49; 1.30 | 2.49; 1.30 | 2.58; 1.30 | 3.19; 1.90 | 8; 1 | 52; 22 | 3.7; 3.3 | 60; 60 |
| crash, loss, 23 | no; no | 0.43; 0.33 | 1.75; 0.61 | 4.25; 0.76 | 2.92; 1.63 | 15; 1 | 0; 0 | 3.4; 3.7 | 56; 62 |
| **crash, loss, 30** | yes; yes | 0.34; 0.31 | 1.41; 0.37 | 2.59; 0.97 | 1.56; 2.04 | 12; 2 | 0; 0 | 3.0; 3.2 | 40; 42 |
| calm, loss, 29 | no; no | 0.48; 0.42 | 0.54; 0.48 |  | 5.67; 3.44 | 10; 3 | 0; 0 | 3.2; 2.9 | 54; 55 |

No stream was interrupted. All violations of the new code were at the lossy router, and those that we read were silences, which lost packets cause. The slow router was recognized after about 4 s, and once after 8 s.
In the runs that the host starved, whose logs we read, no healthy router called itself slow.

**By which path?** The benchmark names it for each of the slowest streams. In 0.6.0:

| Path | When | Evidence |
|---|---|---|
| A relay from a worker of the slow router | In a storm, where 8% of the streams are relayed. Calm streams never are. | Stutter, seed 11: a third of the slowest 3%. Loss, seed 11: 28 of the slowest 30, with up to 3.3 s. |
| The slow follower | Only after the other follower has failed. Every commit then waits for it, and raised timeouts delayed the replacement. | One further valid run, crash and loss with seed 1: unaffected p99 1.58 s, all by this path. Afterwards it was 0.26 s. |
| The slow successor | After a kill | 2.6 to 4.2 s, against 1.0 s without the loss |
| False handoffs | Workers of the lossy router | 11 to 20 per 1,000 streams, but mostly its own |

## Failures and wrong guesses
- **A shared congestion flagged routers at random.** Two seeds of the recovery test failed, with moved workers on top of the congestion. That gave the first guard.
- **The median link took 15 s to show 8% loss.** Only a retransmission after a timeout is over 0.1 s late. The sum of three links takes about 4 s.
- **A stuttering router was never flagged at first.** Its late timer was recorded at the very time of the review before it, and so fell between two.
- **The election was not why the lossy router got the segment.** It asked for votes, which the healthy successor took for a cut link, so that one transferred the leadership. A slow member is no longer such a witness.
- **Workers came back.** A healthy registry took a slow leader's silence for a partition, and sent the worker there.
- **Moves started warm standbys,** with answers up to 10% longer in three runs of the crash workload. We assume that lost `Moved` frames counted as lost workers. Workers that were told to move no longer count, and the one later run had no standbys.
- **The simulator was no quicker.** A run took four minutes, and a real one under two.

## What remains
- **Half speed shows no gain on real routers,** at this density. In three of its five pairs, all with a starved host, the others' p99 was worse than with 0.6.0, and so was one such pair of the stutter. Moved load probably costs more than it saves when all routers lose time, and the guard for headroom did not stop it.
- A process that is saturated but punctual is left to [load balancing](load-balancing.md). One that is late only under load returns after 30 s, and may be flagged again.
- The slow router's own streams gain nothing, and a redirect delays its clients' first token.
- Where clients and workers run on their router's machine, as at our peak, moving them adds packets to that machine's network.
- Standby selection was in 2 of the 167 stalls of an event loop in one run of the peak, and link resets in none. So [both passes](bounded-passes.md) are still unbounded.
