# procedures-6: an export lacked a refund that was confirmed while its hour was exported

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** `receipt refund` succeeded after the export had passed the receipt. The wallet had paid 14,999,900
credits, and its exports added up to 15,000,000.

**Cause.** The retention assumed that an expired hour cannot change, but no refund checked `expired_before`. Close
reports, retries and convictions had the same gap as the operator's refund.

**Fix.** A settled receipt before `expired_before` counts as deleted for all four (`is_receipt_expired`).

**Failed attempts and rejected options.** One check where each refund is credited would also refuse the refund that is
part of a late settlement. That one is safe, because an hour with an open reservation is not exported.

**Test.** `test_expired_receipt_gets_no_refund_that_its_export_could_miss`,
`test_retry_refunds_no_expired_receipt_but_a_late_settlement_is_refunded` and `test_conviction_changes_no_receipt_that_may_be_exported`.

**Cost.** A receipt whose deletion is delayed, as by a failed export, can no longer be refunded meanwhile.
