# Fences from the ledger: stopping copies of a segment that has ended elsewhere

## Problem
Members can form a quorum although their segment has ended without them: after a `force-close`
([open-9](bugs/open-9-second-ending-after-force-close.md)), with a log whose tombstone was lost
([operations-2](bugs/operations-2-horizons-of-format-2.md)), or from backups ([consensus-1](bugs/consensus-1-former-members.md)).
No rule among them can detect that. The ledger already had the evidence, and no router read it.

## The rule
A *fenced* copy neither votes, leads nor commits, unless its term is forced. It still accepts the closed segment from a
holder, or its tombstone. Two facts fence a copy:

| Fact | How it arrives | Who waits for it |
|---|---|---|
| `force-close` has released the segment | With the revocations, so also from disk and from other routers | A leader commits nothing after a stall of 3 s, after 3 s without a leader, or after a time without a quorum, until the ledger has confirmed the list within the last second. |
| A receipt is settled or past retention, and the committed log lacks its END | `FindFinishedReceipts` | A member that has restarted resumes no stream before the answer. |

Each wait ends after 1.5 s, because streams must advance during an outage of the ledger. A later answer still fences the copy.
The second has no timeout for a log of format 1 or 2.

A drain ignores fenced copies.

A later leader of the same log may have settled the receipt, so a leader confirms its leadership before it fences itself.
A receipt that a restore has lost, or that `ledger release` has freed, is no evidence: its stream may still run.

## Options
| Option | Verdict |
|---|---|
| A leader with a silent member commits only under a lease from the ledger | Not built. It closes open-9, and stops streams while the ledger and one member are down. |
| Ask before each election only | It misses a paused leader, which needs no election. |
| Ask at every change of leader | Not built. It adds a round trip to each failover, and a member that never restarted has no old disk. |
| End the streams of a fenced copy | That is a second ending. |
| Write a tombstone for a fenced copy | It would spread, and delete the true archive. |

## Cost
While the ledger answers, a restarted member's takeover takes one more round trip to it. Otherwise streams stall for up to
1.5 s more for each wait, or with such a log until it returns. Time not measured on real processes.

`ledger release` of 0.3.0 released a whole segment. If such a segment is still open at the upgrade, it needs `force-close`.
