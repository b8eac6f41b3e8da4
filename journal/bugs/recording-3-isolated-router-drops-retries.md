# recording-3: a router that was cut off did not record retries

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A router lost the others and the ledger for 12 s while non-streaming answers ended there. The SDK's attempt and both retries got
503, and 102 credits stayed charged.

**Cause.** The retries arrived once the router refused all keys for its unconfirmed revocations, which came before the record. The limiter of bodies
refused before it too.

**Fix.** A retry with a valid signature is read and recorded first, and refused afterwards. A revoked key gains nothing by that: the refund goes to
its wallet, within the budget. Independently, the router that sent the first 503 [has the answer refunded itself](../router-failure-refunds.md).

**Test.** `test_router_without_current_revocations_records_a_retry_and_refuses_it` in `tests/unit/api/test_keyless_retries.py`, and
`test_charged_answer_is_refunded_without_a_retry_and_without_the_budget` in `tests/simulation/billing/test_refused_callers.py`.

**Cost.** A router that is cut off decodes the bodies of retries. A large body that the limiter refuses still has no record, because its digest needs
the body.
