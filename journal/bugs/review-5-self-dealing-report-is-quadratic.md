# review-5: the self-dealing report takes quadratic time

Status: open

Found by an independent review of the design of release 0.6.0 (by a model). It was confirmed offline, and not on a real
cluster.

## How it showed

`volunteer self-dealing --hours 168` is the documented step before a payout. On 204,800 receipts, with a lowered
`MAX_PAGES_PER_PASS`, it took 7.9, 10.9 and 15.4 s for each million with 1, 5 and 9 passes. By extrapolation, a day of
the peak takes 165 passes and 15 hours, and a week takes a month, also on a restored backup.

## Cause

`list_self_dealing` (`ledger/log/reports.py`) bounds its memory by summing a part of the wallets in each pass. The
number of passes grows with the period, and each pass decodes every receipt.

## Proposed fix

Read the receipts once, and write the partial sums to temporary files, partitioned by wallet. No fix has been tried.

## Test

Expected to fail, in `tests/known_issues/test_scale_issues.py`:
`test_review_5_self_dealing_report_reads_each_page_once`. It passes if the period fits one pass.
