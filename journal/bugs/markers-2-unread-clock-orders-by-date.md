# markers-2: a step of the date changed the pay although no router had restarted

Status: fixed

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

## Closed in 0.5.0
The text above describes 0.4.0, whose expected failure is gone. The rule is now that [END alone decides the pay](../revocation-confirmation.md), and the clock readings are deleted.

**Tests.** `test_worker_is_paid_unless_the_leader_knew_of_its_revocation_at_the_end`, and on real processes
`test_ended_stream_is_paid_after_a_revocation_with_an_earlier_date`, with and without a restart of the routers and a second one of the ledger.
