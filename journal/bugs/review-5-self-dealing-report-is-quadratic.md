# review-5: the self-dealing report takes quadratic time

Status: fixed

Found by an independent review of the design of release 0.6.0 (by a model). It was confirmed offline, and not on a real
cluster.

## How it showed

`volunteer self-dealing --hours 168` is the documented step before a payout. On 204,800 receipts, with a lowered
`MAX_PAGES_PER_PASS`, it took 7.9, 10.9 and 15.4 s for each million with 1, 5 and 9 passes. By extrapolation, a day of
the peak takes 165 passes and 15 hours, and a week takes a month, also on a restored backup.

## Cause

`list_self_dealing` (`ledger/log/reports.py`) bounds its memory by summing a part of the wallets in each pass. The
number of passes grows with the period, and each pass decodes every receipt.

## Fix

The receipts are read once. Those of the first pass are summed at once, and the six fields that the other passes need go to one temporary file, in compressed blocks by pass.
A period that fits one pass writes nothing. The report fails with a clear error before it leaves less than 1 GiB free, because the database may share that disk.

CPU seconds for each million receipts, on 100,000 receipts of 1,000 wallets and 30,000 workers, with a lowered `MAX_PAGES_PER_PASS`. Old and new ran alternately on a busy machine, and their reports were equal.

| Passes | Before | After |
|---|---|---|
| 1 | 19.0, 16.0, 17.0 | 19.6, 18.1, 20.1 |
| 17 | 155, 154, 155 | 20.2, 23.5, 23.2 |

A sketch of the pairs' sums would need no disk, but its candidates have no bound when `--min-paid` is low. One file for each pass would need over 1,000 descriptors for a week of the peak.

## Test

`test_self_dealing_report_is_the_same_in_several_passes` asserts that each page is read once, as the earlier expected failure did.

## Cost

One pass is 3 to 18% slower. The file took about 6 bytes a receipt with those short ids. Random ids will compress less; the manual's 50 bytes are an estimate. A day of the peak was not run.
