# limit-6: samples that were never scored released pay

Status: fixed

**Found by** a review of the documented limits of release 0.6.0 (by a model).

**How it showed.** By reading: a request with a `repetition_penalty` below 0.1 told its worker that no audit would follow. And if all of a worker's
samples were skipped, because the auditor was down or the responses were deleted, an idle week released its pay.

**Cause.** The routers accepted a parameter that the scorer refuses, and a skipped sample left no trace.

**Fix.** A model with audits answers that parameter with 400. A skipped or merely reported sample of a calibrated model blocks the idle release until
the next pass or a pardon. Audits stay off by default, because they need the operator's own machine.

**Test.** `test_parameter_that_an_auditor_cannot_score_is_refused` in `tests/integration/test_audits.py`, and
`test_idle_week_releases_no_pay_whose_last_sample_was_never_scored` in `tests/integration/ledger/test_worker_audits.py`.

**Cost.** An honest volunteer who leaves for good during an auditor's outage needs a pardon to be paid.
