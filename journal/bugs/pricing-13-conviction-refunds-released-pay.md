# pricing-13: a conviction refunded pay that had already left the ledger

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A trusted worker earned 30,000 credits, stayed away for a week and was paid out. It returned and failed two audits. The wallet got
all 30,000 back, and each clawback was refused.

**Cause.** The idle release was computed at each read, and never raised `verified_sequence`. The refund did not depend on the clawback. For the same
reason, released pay counted as withheld again once the worker had a sample without pay.

**Fix.** A settlement stores a due release, with `verified_sequence`, before it adds pay or a sample. [A reversal](../reversals.md) refunds only what
it could claw back, apart from the budget.

**Test.** `test_conviction_leaves_the_pay_that_an_idle_week_has_released` in `tests/integration/ledger/test_reversals.py`.

**Cost.** Undrawn lies from before an idle week are not refunded.
