# pricing-3: ten failures during the calibration made a worker trusted

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A worker wrote garbage while its model had no limits. After the limits were added it was `trusted`, and none of its next 20 answers
was audited.

**Cause.** A `reported` failure raised `pass_count`, so that an uncalibrated model would not be sampled for ever.

**Fix.** It raises `reported_count`, which limits only the sampling of uncalibrated streams. Counts that 0.6.0 has stored cannot be told from passes,
so such a worker is found by the random sample.

**Test.** `test_worker_that_failed_during_the_calibration_is_audited_once_the_model_has_limits` in `tests/integration/ledger/test_worker_audits.py`.
Another test there had asserted the wrong state.

**Cost.** Up to ten more samples of such a worker.
