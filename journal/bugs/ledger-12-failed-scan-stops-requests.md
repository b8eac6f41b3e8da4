# ledger-12: one failing scan made every router drop a working ledger

**Found by** an independent tester of the ledger (a model).

**How it showed.** While PostgreSQL had no free connection, one revocation made nearly all requests and deposits fail
with 503.

**Cause.** Routers listed the revocations with a scan, which needs another connection. The service answered a failed
scan with "not active", and the client then discarded all calls in flight.

**Fix.** The client repeats only the failed scan, after 0.25 s. The writer's own connection lists the revocations, so
they also arrive while no other connection is free.

**Rejected options.** Repeating the scan in the service would keep it running after its caller had given up.

**Test.** `test_failing_scans_disturb_neither_transactions_nor_revocations`.

**Cost.** A page of up to 5,000 revocations is now read inside a batch; not measured.
