# recording-7: without the ledger, a request with a reference and a key waited 8 s for its 503

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** While the ledger was down, a Responses request with `previous_response_id` and an `Idempotency-Key` got its 503 after 8.0 s instead of 4 s.
Deletions and reports of a close took 6 to 8 s.

**Cause.** Each call of the ledger, each query and each reader had its own 4 s, and a handler may make several in a row.

**Fix.** Every `/v1/` request has one `RequestDeadline`, which cancels its handler 4.3 s after its arrival. The margin lets a single step time out first, with its
more precise error. A reader gets the remaining time. The upload, moderation, a reader that has started and each resolved item reference postpone the deadline.
A request whose stream was accepted gets a whole timeout for each further reader, because a 503 would waste that stream.

**Rejected.** Passing the remaining time to each call would have to be repeated at every new call. A context variable would leak into the core's timers, which
inherit the context of the request that first scheduled them.

**Test.** `tests/unit/api/test_request_deadline.py`.

**Cost.** One timer for each request. A schema now waits 3 s instead of 5 s for its turn to be compiled, so that its 429 is in time.

**What remains.** The management API keeps a timeout for each call, because its searches and revocations may take longer by design.
