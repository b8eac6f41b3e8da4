# money-3: over a slow link to the ledger, a stream that ended before its worker's revocation was unpaid

**Found by** an independent tester of the ledger (a model).

**How it showed.** The routers' requests reached the ledger 2.5 s late. A stream ended, and its worker was revoked 0.8 s later.
The user paid and the worker earned nothing, in 3 of 3 runs.

**Cause.** Each response replaced the sample of the ledger's clock, so the end's interval was as wide as the latency and
contained the revocation.

**Fix.** A sample stays while it is more precise than a new one, with its drift, and agrees with it. Nothing else was tried.

**Test.** `test_slow_response_does_not_replace_a_precise_sample`.

**Cost.** A clock that stops for less than the latency is noticed only once the link is fast again.

**What remains.** If the link has been slow since the service or the router started, or for so long that the drift equals the
latency, the order is still unknown. That is the last case of history-8.
