# diagnoses-1: a wait for credits is diagnosed as `worker_delay`

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** An answer without `max_tokens` waited for up to 299 s for credits that another stream had reserved. Its receipt's longest stall had
the cause `worker_delay`. The worker was healthy, and was paid.

**Cause.** Every member derives the cause from the stream's committed records, and no record says that a wait for credits has begun. `worker_delay` is
what remains.

**Fix.** A member notes the offset if an EXTEND finds the reservation used up. A stall at such an offset, or at the end of the present partial reservation, is a `credit_wait`.
On real routers, a wait of 21.7 s got that cause.

**Rejected options.** We had expected to need a new record at cluster version 3, but the committed ones suffice. A new `StallCause` in a snapshot would crash a member of 0.6.0. The offsets are a last field of the snapshot instead, which that release ignores.

**Test.** `test_wait_for_credits_is_not_blamed_on_the_worker` in `tests/simulation/streams/test_diagnosis.py`.

**Cost.** One byte for each stream in a snapshot. If a worker or router stalls at the very token at which the answer also waited for credits, the cause is `credit_wait`.
