# waits-1: a follow-up to a closed response did not wait for a slot

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** A request with `previous_response_id` first waited 2 s for that response's cancellation. It then got 429 at once, although a slot
became free 0.5 s later. Release 0.6.0 answered 200.

**Cause.** The wait for a slot was derived from the reader's deadline, which now counts from the request's arrival.

**Fix.** It lasts 1 s from the reader's creation, and ends 0.4 s before the deadline at the latest.

**Test.** `test_request_that_has_used_half_its_deadline_still_waits_for_a_slot` in `tests/simulation/admission/test_slot_order.py`.

**Cost.** A pause of the process no longer extends that wait.
