# review-3: one conviction can stop all audits, and then every list of the ledger

Status: open

Found by an independent review of the design of release 0.6.0 (by a model). It was confirmed offline, and not on a real
cluster.

## How it showed

Convict a worker whose last pass was a day ago. With a pending reversal, the auditor listed its work once in 12 s. Three
pending scans blocked `ListDueAudits` and `ListWallets`. The duration at scale is computed: at the 15 to 90 s for each
million receipts of `docs/prices.md`, 600 s cover only 0.5 to 3 hours of the peak, and the refunds are then never made.
An idle SQLite ledger with cached pages took 0.8 s for a million.

## Cause

`reverse_streams` (`auditor/reversal.py`) reads every receipt since the worker's last pass, without an index, and the
auditor's round waits for it. Samples expire after 10 minutes. The timeout of 600 s exists only in the client:
`timeout_seconds` is unset, and the client does not cancel the service's scan. The next round lists that worker first
and starts another scan. Three fill `MAX_CONCURRENT_REPORTS` (`ledger/service/scans.py`).

## Proposed fix

Run reversals beside the rounds, one at a time, in bounded periods with a stored cursor. Give every scan a deadline in
the service. No fix has been tried.

## Test

Expected to fail, in `tests/known_issues/test_scale_issues.py`:
`test_review_3_audits_continue_during_the_scan_of_a_reversal`. It passes if the reversal returns at once.
