# procedures-4: with the shipped unit, one lost disk lost the exported receipts

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** After the loss of the primary's disk, 333 of 333 old receipts were neither in the ledger nor in an export.

**Cause.** `deploy/nobleflow-ledger.service` set `--export-dir` to the node's own disk. That turned the deletion on, which
is replicated, while the export is not.

**Fix.** The unit sets no export directory, so the default deletes nothing. `docs/deployment.md` has the step that adds
shared storage. The directory is below a mount point that belongs to root, so an export fails while nothing is mounted.

**Failed attempts and rejected options.** Each node could export from its own copy, and the primary could delete once
two have. But a replaced disk gets no earlier export, so the files would still be lost one disk at a time.

**Test.** `test_shipped_unit_deletes_no_receipt_until_it_has_shared_storage`.

**Cost.** The database grows until the operator adds that storage, by about 70 GB a day at the peak.
