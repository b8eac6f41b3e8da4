# limit-18: a worker that keeps changing its process evades the check for a shared credential

Status: open

**Found by** the developer (a model) of [that check](../shared-credentials.md), and listed by a review of the documented limits.

**How it showed.** With fake sessions, one worker stays at its process, and a second with the same id changes its process after each step of the check. Neither is rejected.
A modified worker can so use more slots than its credential allows. Standbys stay bounded, because their count is shared.

**Cause.** The proof needs activity here, there and here again, which takes about 2 s.

**Why it is not fixed.** Nothing was built. Offering no slot before the proof was rejected, because a crashed router's workers are needed at once. A limit on short connections
would also hit correct workers, which routers move repeatedly during a partition, and a quarantine then interrupts streams.

The same item named two other limits. Quarantines now [survive restarts](../shared-limits.md). An invitation still ends only when it is used up or revoked, as the manual says.

**Test.** Expected to fail: `test_limit_18_second_worker_is_rejected_although_it_keeps_changing_its_process` in `tests/known_issues/test_worker_issues.py`.
