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
