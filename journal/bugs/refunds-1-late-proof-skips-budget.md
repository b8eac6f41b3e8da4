# refunds-1: a client could cause the refund for a router's failure

Status: fixed

**Found by** an independent test of that fix (run by a model), before any release had it.

**How it showed.** A user delayed the proof of a `background` request until 3.97 s, and attached a second reader with the receipt from its own worker.
In 6% of the attempts the request timed out just after the proof, and the answer ran and was refunded without the budget: 55,000 credits in 17 s.

**Cause.** The fix of [recording-3](recording-3-isolated-router-drops-retries.md) took every timeout after a proof for the router's fault, but the
client chooses when it gives the proof.

**Fix.** Only a reader that no member answers counts as a router's failure. Every other error without a receipt is still refunded, within the budget.

**Test.** `test_client_that_delays_its_proof_until_the_timeout_gets_a_refund_only_within_the_budget` in
`tests/simulation/billing/test_refused_callers.py`.

**Cost.** A timeout during a slow commit uses the budget.
