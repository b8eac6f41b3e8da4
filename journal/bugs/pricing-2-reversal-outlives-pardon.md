# pricing-2: a reversal clawed back correct answers from after the pardon

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The auditor lost the ledger for 5 s just after a conviction. The worker was pardoned and wrote five correct answers, and all five
were reversed.

**Cause.** The auditor worked from its own copy of the worker's row, its search had no upper bound, and the refund and the clawback were
unconditional.

**Fix.** [`ReverseReceipt`](../reversals.md) names the conviction's `change_number`, and the ledger checks that the conviction stands and covers the
receipt. An upper bound on the search alone would still have reversed pay that the pardon had released.

**Test.** `test_reversal_that_a_pardon_has_overtaken_moves_nothing` in `tests/integration/ledger/test_reversals.py`.

**Cost.** None.
