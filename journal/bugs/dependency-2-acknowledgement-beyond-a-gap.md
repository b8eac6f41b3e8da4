# dependency-2: a standby acknowledges commits that it cannot replay

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** In the state of [dependency-1](dependency-1-panic-at-segment-boundary.md), with a late replay, 27 to 63 deposits got 200. The new primary then lost its disk, and the balance was 0.

**Cause.** The WAL receiver began at the segment after the fork, and reported its flushed position, which satisfied the synchronous commit. The standby lacked the new timeline's records before that segment.
`can_follow_primary` had verified that the replayed WAL was a prefix, and assumed that streaming continues from its end.

**Fix.** That of dependency-1. The standby gets its synchronous name only after the restart, when its replay waits at the fork. [The design](../timeline-switch.md) shows from PostgreSQL's source that no other state starts after the fork.

**Test.** `test_commits_after_a_crash_at_a_segment_boundary_survive_the_loss_of_the_new_primary`.

**Cost.** That of dependency-1.
