# arbiters-6: a voter with a new disk recovered from a replaced machine, which forked an answer

Status: fixed

**Found by** an independent test of [the arbitration](../ledger-arbitration.md) (run by a model). The protocol's model had the counterexample, and its assumption excluded it.

**How it showed.** A segment had the voters A and B. A hung, and a new machine with its `router_id` caught up. B lost its disk, and the hung machine woke. 195 of 200 delivered tokens then changed.

**Cause.** Only B's lost disk knew that the woken boot had been superseded, so B counted its report.

**Fix.** Two rules apply to one of two voters with a new disk. The ledger tells it the peer's highest incarnation, and it ignores a report with a lower one (cluster version 3).
A boot that was superseded while it ran does not answer it until that boot has recovered. Without the second rule, the woken boot would take a higher incarnation and count again.

**Test.** `test_voter_with_a_new_disk_does_not_recover_from_a_superseded_boot`. The first case passes on real processes. The model does not have the two rules.

**Cost.** The segment waits in that case. If both machines run, or a second boot only asked the ledger, it waits until the machine with the current disk restarts.

**What remains.** A replaced machine that *restarts* is a member with an old disk, as from a backup. Beside a lost disk, that is outside the assumptions. Telling the disks apart needs their ids in the ledger, which was not built.
