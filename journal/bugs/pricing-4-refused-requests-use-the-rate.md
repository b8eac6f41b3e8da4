# pricing-4: requests that got 503 used up their key's `requests_per_minute`

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** Four requests timed out while the ledger was paused. Their repeats all got 429.

**Cause.** A withdrawal returned the reservation's credits and held tokens, but not its request.

**Fix.** It returns the request too.

**Failed attempts and rejected options.** Returning only the part that has not drained yet needs the bucket's lowest level
since the reservation.

**Test.** `test_withdrawn_request_returns_its_part_of_the_rate_once`.

**Cost.** A busy key can gain what its bucket has drained between the reservation and the withdrawal, at most one request.
