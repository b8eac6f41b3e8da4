# procedures-2: after a restore, pay that the backup withheld was paid out twice

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** Audits released pay after the backup, and it was paid out. The restored ledger refused the repeat of
that payout, released the same pay later, and listed it again. A volunteer who had earned 1,250 credits was sent 2,000.

**Cause.** The restore lost the verdicts, and no operation could record a payout of withheld pay.

**Fix.** `volunteer payout` and `payouts` have `--already-sent`. See [the steps of a restore](../restore-steps.md).

**Failed attempts and rejected options.** A clawback of the remainder would have needed no code, but books money that
was sent as the operator's revenue.

**Test.** `tests/unit/ledger/test_sent_payouts.py` and `test_sent_payout_of_withheld_pay_is_stored_once`.

**Cost.** Two fence rows for each such payout.
