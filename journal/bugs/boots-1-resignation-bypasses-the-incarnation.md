# boots-1: a woken leader that held a resignation forked an answer

Status: fixed

**Found by** an independent test of the fix of arbiters-6 (run by a model).

**How it showed.** A segment had two voters. The follower drained, and the leader's machine hung and was replaced. The follower later lost its disk, and the old machine woke. 195 of 200 delivered tokens changed, in 3 of 3 runs.

**Cause.** A leader that holds a resignation tells a recovering follower that no later term exists. That ended the recovery without the comparison of incarnations that arbiters-6 had added to the reports.

**Fix.** One of two voters that has a new disk ignores that word, and waits for a report. The model has neither this rule nor those of arbiters-6.

**Test.** `test_voter_with_a_new_disk_does_not_recover_from_a_superseded_leader_that_holds_its_resignation`, and the first case on real processes.

**Cost.** One of two voters that stops gracefully and returns with an empty disk now waits for the ledger, as after a crash. Two cases of `test_restart_of_one_member_needs_no_ledger` moved to the test of that wait.
