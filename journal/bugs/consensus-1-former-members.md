# consensus-1: replaced members elected a second leader

Status: fixed

Found by the independent tester of replication (a model).

## How it showed
Three drained routers started again, two of them wiped. A stream of 258 delivered tokens ended with 3.

## Cause
An empty member recovered from the term report of another empty member.

## Fix
An empty directory gets a random disk id, which is part of each boot id. A member whose generation names another disk is marked
as new, durably, until it has recovered. Two such members ignore each other's reports.

Rejected on paper: treating every member without a log as new, which strands a segment after a power failure before the
followers' first write; and restricting only elections, because a paused former leader needs none.

## Tests
`test_journal_identities.py`, `identity_faults.py`, `test_disk_id.py`. The model's mode `new_disks` wipes any number of
processes, and finds two leaders in 13 steps without the rule. Four processes did not finish in 4 minutes or 8 GB, so only the
simulator covers the replacement of all three members.

## What remained in 0.4.0
Partly fixed: backups restored on former members still count as old disks. No rule among the routers can change that. Take
backups of A, B and C at one instant, replace all three, and start the backups where they reach only each other. Their disks
and messages are those of a power failure at that instant, after which they must advance.

An independent tester of the open bugs' proofs (a model) confirmed that proof, and noted that the ledger as an arbiter is a
permitted fix. The ledger now has [each segment's highest generation](../ledger-fences.md#generations), and restored members that
reach it commit nothing. On real processes, they had ended a stream of 258 delivered tokens with 3; now it ends with 258.
Simulations covered that, a paused former leader, and rightful leaders after a restart, a restore
of the ledger and a lost proposer. The cost is one operation per member for each change or restart, and a recovery that takes at
least one round trip to the ledger, or 1.5 s during its outage.

Restored members still continued in these cases:

- The ledger does not answer two of them within 1.5 s. A later answer stops [each member that gets it](generations-1-obsolete-members-count.md).
- No later member has reached the ledger since the replacement, or a restore has lost the record, and all their streams are unsettled.
- Meanwhile they have changed their members as often as the true ones. If they did so more often, the ledger stops the true ones.

Closing these needs a write before each generation commits, and a read without a timeout. That was not built, because it breaks
"open streams continue while the ledger is unreachable": no member could be replaced, and no stream would survive a restart of its routers.

A smaller fix was built and rejected. After a restart of all members, their leader waited for `FindFinishedReceipts` without a
timeout. In the simulator, restored members then did not continue a settled stream without the ledger, and rolling restarts
needed no ledger. But valid keys must resume their streams during an outage, also after all routers restart
(`test_open_stream_continues_after_a_restart_of_all_members` failed), and unsettled streams still forked. By the proof above, no
fix can keep that promise for members that lack the ledger.

An open segment that loses two disks together now [waits for an operator](history-3-two-empty-disks.md), even under a live leader, and does not fail
`/readyz`. The first version also stopped [runs that lose one disk at a time](../new-disks.md).

## The rule that closed it
That promise is withdrawn. Two recovering members count each other's reports only after [the ledger's confirmation](../ledger-confirmation.md), without a timeout.

`tests/simulation/billing/test_ledger_confirmation.py`: `test_restored_former_members_count_no_report`,
`test_restored_former_members_do_not_continue_an_open_stream` and the random restores. With real processes,
`tests/integration/test_ledger_fences.py`: `test_former_members_that_start_from_backups_do_not_end_a_stream`.
