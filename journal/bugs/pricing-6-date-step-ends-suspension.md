# pricing-6: a forward step of the ledger's date ended a suspension

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The ledger restarted with its date an hour ahead, and a worker wrote garbage 3 s into a suspension of 600 s.

**Cause.** Either the date or the running time could end it. A sample's age used the date alone, so the same step skipped the samples that no running
auditor could score.

**Fix.** The running time advances by minutes, so the date decides only within its last two steps. A sample is overdue only by both clocks.

**Test.** `test_step_of_the_date_does_not_end_a_suspension` and `test_samples_of_a_model_without_an_auditor_displace_no_others_and_expire` in
`tests/integration/ledger/test_worker_audits.py`.

**Cost.** An outage of the ledger extends a suspension. A step can still shorten one by two minutes.
