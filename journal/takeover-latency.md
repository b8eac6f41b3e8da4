# The latency of a takeover

## Problem
A killed router's streams stalled for 0.73 to 0.99 s in the median, against a limit of 0.15 s and 0.47 s in release 0.4.0. [Earlier work](takeover-work.md) had
counted the successor's messages in a simulator. Nobody had timed the steps on real routers.

## Where the time went
`python -m benchmarks.takeover_trace` records every message of the survivors for 2 s after the kill, and dates each stream's steps. These are three runs of 118d3b24, with
16 routers at scale 0.18 on a quiet 32-core machine, and about 640 streams on the killed one. A sampler ran in each router, which may lengthen the later steps by a fifth.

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
| A returning client is verified with the first bytes of its status line, while the check for a deletion is pending. The commit of its first tokens also ends that check. | The ledger's round trip, a median of 50 ms |
| The second probe follows the first one's flush. | A [delayed ACK](delayed-acks.md) of 40 ms. In a busy pass the 1 ms timer ran first, so both probes shared a segment. Half of the verifications took over 31 ms. |
| A busy process has two open segments with the same members, and each follower takes one over. | Half of each successor's work |
| Standbys of inherited streams wait 1.5 s, empty tokens are counted in a kernel, and a commit visits only the waiting streams that it has tokens for. | About 0.1 ms for each stream, by the profile |

The rule for a returning reader is unchanged: it must acknowledge data that was written after the leader learned of it. Early runs are charged only when they pass the fence.
A commit confirms the leader only if its entry was cut after the subscription began, because an earlier one may have been acknowledged before a later leader's deletion.
