# diagnoses-1: a wait for credits is diagnosed as `worker_delay`

Status: open

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** An answer without `max_tokens` waited for up to 299 s for credits that another stream had reserved. Its receipt's longest stall had
the cause `worker_delay`. The worker was healthy, and was paid.

**Cause.** Every member derives the cause from the stream's committed records, and no record says that a wait for credits has begun. `worker_delay` is
what remains.

**Fix.** None has been tried. It needs a new record and a new `StallCause` at cluster version 3.

**Test.** Expected to fail: `test_diagnoses_1_wait_for_credits_is_not_blamed_on_the_worker` in
`tests/known_issues/test_return_and_quarantine_issues.py`.
