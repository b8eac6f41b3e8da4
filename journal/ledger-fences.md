# Fences from the ledger: stopping copies of a segment that has ended elsewhere

These are the rules of release 0.4.0. [The ledger's confirmation](ledger-confirmation.md) has replaced those for generations and for restarted
members. The fence after `force-close` and the comparison with settled receipts remain.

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

## Generations
Every member sends `RecordGeneration` when it adopts a generation, and when it learns of a member's restart. The ledger keeps the
highest, and returns it. An adopted generation is always committed, so a log that has neither it nor its proposal lacks a
committed entry. No election within the assumptions chooses such a log, so stopping it stops no rightful leader.

| Such a member | Why |
|---|---|
| Does not campaign, and steps down | It could only start a second history. |
| Does not finish its recovery | A former leader that was only paused needs no election, and would count it. |
| Reports as recovering, even after its recovery | A leader without the ledger [would count it](bugs/generations-1-obsolete-members-count.md). |
| Still votes | The proposer may have died after the commit. The only other holder of the proposal then needs this vote. |
| Delays readiness and a drain for 10 s only | Every member that was replaced while it was down is in this state for a moment. |

The state is computed from the log, so it ends when the member adopts the generation. A forced term ignores it. A restarted member
counts toward no commit until the first answer, or for 1.5 s from its start, which overlaps its recovery and election. A restored
ledger, or a service without the operation, reports too low a generation, which stops nobody.

The value is a row of `fences`, so the schema is unchanged. Generation 0 has none. Rows are deleted with the receipts of their hour, or
of a later one; by then the receipts fence the segment.

## Options
| Option | Verdict |
|---|---|
| A leader with a silent member commits only under a lease from the ledger | Not built. It closes open-9, and stops streams while the ledger and one member are down. |
| Ask before each election only | It misses a paused leader, which needs no election. |
| Ask at every change of leader | Not built. It adds a round trip to each failover, and a member that never restarted has no old disk. |
| Read the generation with `FindFinishedReceipts`, at the takeover | Not built. The leader has committed a no-op by then, and a leader that never restarted does not ask. |
| End the streams of a fenced copy | That is a second ending. |
| Write a tombstone for a fenced copy | It would spread, and delete the true archive. |

## Cost
While the ledger answers, a restarted member's takeover takes one more round trip to it. Otherwise streams stall for up to
1.5 s more for each wait, or with such a log until it returns. Time not measured on real processes.

`ledger release` of 0.3.0 released a whole segment. If such a segment is still open at the upgrade, it needs `force-close`.
