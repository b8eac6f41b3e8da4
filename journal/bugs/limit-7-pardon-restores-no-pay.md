# limit-7: a pardon left an honest worker's pay clawed back

Status: fixed

**Found by** a review of the documented limits of release 0.6.0 (by a model).

**How it showed.** The manual said that a pardon undoes no clawback, although wrong limits can convict many honest workers, and a pardon is the
remedy.

**Cause.** The ledger had no transfer that raises a worker's balance.

**Fix.** `audit pardon` [restores the pay](../reversals.md#what-a-pardon-restores) of each reversed stream, also of those that 0.6.0 reversed. The
users keep their refunds, within their wallets' budgets.

**Test.** `test_pardon_restores_the_pay_once_as_far_as_the_budget_covers_the_refunds` in `tests/integration/ledger/test_reversals.py`.

**Cost.** The operator bears the refunds. Pay stays clawed back beyond a wallet's budget, and for expired receipts.
