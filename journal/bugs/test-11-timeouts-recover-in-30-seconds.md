# test-11: a test allowed timeouts 30 s instead of 5 s to become normal

**Found by** a review of the project's tests (a model).

**How it showed.** Commits 6908e69 and 69510d1 raised that limit in `test_congestion.py`.

**Cause.** A faster decay had let the simulated cluster collapse.

**Fix.** The old form is back as the expected failure of [open-17](open-17-timeouts-after-congestion.md), which has the
failed attempt.

**Test.** `test_open_17_timeouts_are_normal_5_seconds_after_the_last_late_frame`.

**Cost.** None.
