# review-3: one conviction can stop all audits, and then every list of the ledger

Status: fixed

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

## Fix

Reversals run beside the rounds, one at a time. Each scan has a timeout of 300 s in the service. After a timeout its period is divided by eight, and
it doubles again after a quick scan, so a small ledger still needs one. Fixed periods would have cost an idle ledger 288 scans for a day.

The cursor is in memory, so an auditor that restarts scans again from the newest receipt. Storing it would need a new field and operation, and would save
only time. An index by payee would make the scan short, but [every settlement would pay for it](../ledger-schema-2.md).

## Test

`test_audits_continue_during_the_scan_of_a_reversal` and `test_reversal_divides_a_period_that_is_too_long_for_one_scan` in
`tests/integration/ledger/test_reversals.py`. The second imitates the timeouts. The fix was not run on a ledger of the peak's size.

## Cost

A reversal starts up to 1 s later, and waits for those before it. By the figures above, a day of the peak still takes 1 to 8 hours to scan.
