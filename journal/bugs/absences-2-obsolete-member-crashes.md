# absences-2: an obsolete member crashes when it meets the current leader

Status: open

**Found by** an independent tester of the journal's fixes (a model).

**How it showed.** Three former members started from old disks, and the ledger fenced them. When the current members
reconnected, the one in both sets failed an assertion, and its supervisor restarted it.

**Cause.** The obsolete leader commits a no-op before it fences itself, and the current snapshot conflicts with that
entry.

**Fix.** None was tried, for lack of time. The restart is also what clears `is_obsolete`.

**Test.** `test_absences_2_obsolete_member_survives_the_snapshot_of_the_current_leader`, expected to fail.

**Cost.** None.

**What remains.** The process's other streams have a change of leader.
