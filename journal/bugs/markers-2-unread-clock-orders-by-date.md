# markers-2: a step of the date changed the pay although no router had restarted

Status: open

**Found by** an independent tester of the fixes to the ledger (a model).

**How it showed.** A stream ended while the routers were cut off from the ledger. The ledger restarted with an earlier
date, revoked the worker, and restarted again. The worker earned 0 instead of 60.

**Cause.** No router had read the monotonic clock of the service that recorded the revocation, so the dates were
compared.

**Fix.** None. It is a case of what remains of history-8.

**Test.** Expected to fail, in `tests/known_issues/test_ledger_issues.py`:
`test_markers_2_ended_stream_is_paid_if_no_router_reached_the_service_that_revoked_its_worker`. It passes if the revocation
has a reading of the clock that the routers read.

**Cost.** None.
