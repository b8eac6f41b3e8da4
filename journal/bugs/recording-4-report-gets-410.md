# recording-4: a close report got 410 instead of 204

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A request got 503 because the ledger's reply was lost. Its report found the reservation, which was then withdrawn, and got 410
`expired`.

**Cause.** The route passed on the refusal of its query for a stream that never existed.

**Fix.** It answers 204 unless the ledger has a settled receipt. An answer that has really expired still gets 410, because that report refunds
nothing.

**Test.** `test_report_of_a_request_whose_reservation_is_being_withdrawn_gets_204` in `tests/simulation/billing/test_refused_callers.py`.

**Cost.** One more read of the ledger in that case.
