# pricing-12: one conviction made any number of answers free

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A user's own worker wrote one token of twelve answers and then failed two audits. An honest worker finished them and earned 59,988
credits. The wallet paid 0, with a refund budget of 6,096.

**Cause.** The auditor sent the operator's refund, which has no budget, for every stream in which the convicted worker had written. It clawed nothing
back, because another worker was the payee.

**Fix.** [`ReverseReceipt`](../reversals.md) refunds the clawback and the operator's share, and the rest only from the wallet's budget. `ledger audit`
checks that bound.

**Test.** `test_pay_of_another_worker_is_refunded_only_within_the_budget` in `tests/integration/ledger/test_reversals.py`, and
`tests/unit/ledger/test_self_dealing_gain.py`. The benchmark's checker required a whole refund, and now requires the charge less another worker's pay.

**Cost.** A wallet whose budget is used up pays for an honest worker's continuation of a false answer. Reversals need cluster version 3.
