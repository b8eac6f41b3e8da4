# rotation-1: a worker that renewed in time lost the pay of an unread stream

**Found by** an independent tester of the fixes to rotations and the WAL archive (a model).

**How it showed.** A reader left before `promote`, and `retire` cancelled its stream. The worker had renewed, and earned
0 of about 100 credits.

**Cause.** The second fix of [accounts-1](accounts-1-retired-secret-is-paid.md) trusted a job's last report, but a
stopped job reports no renewal.

**Fix.** Reports count as evidence of the worker's secret only while the stream does not lend its slot.

**Test.** `test_unread_stream_pays_a_worker_that_renewed_after_its_job_was_stopped`.

**Cost.** Without `--leaked`, an unread stream also pays a worker that missed its renewal, as it did in 0.3.0.
