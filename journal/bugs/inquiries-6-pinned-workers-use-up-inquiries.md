# inquiries-6: workers that cannot dial the other side use up the inquiries

Status: open

**Found by** an independent test of the fixes of 0.7.0, on real processes (run by a model).

**How it shows.** Beyond a partition were 31 workers with `--no-discovery` and one without. A handoff failed in two of three runs.

**Cause.** Each round draws one random worker of a group, and `hello` does not say whether it follows advertised URLs.

**Proposed fix, not tried.** Add that to `hello`, and to the group's key.

**Test.** `test_inquiries_6_handoff_gets_the_only_worker_that_can_dial_its_side`, expected to fail.
