# procedures-5: the steps after a restore took a volunteer's other earnings

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The repeat of a payout or clawback of 30 lost credits left a balance of 10 instead of 40, without a refusal.

**Cause.** The step repeated debits whose credits were lost, while the cluster served and added new earnings.

**Fix.** The transfers are repeated before the routers start. A payout with `--already-sent` takes at most the balance,
once, and a clawback is repeated only for receipts that the backup has. See [the steps of a restore](../restore-steps.md).

**Failed attempts and rejected options.** That entry has them.

**Test.** `tests/integration/test_restore_steps.py` and `tests/unit/ledger/test_sent_payouts.py`. The clawback's rule is
the operator's decision, and no code enforces it.

**Cost.** The outage of a restore lasts until the transfers are repeated.
