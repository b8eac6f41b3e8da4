# closes-7: final close reports have no rate limit

Found by an independent test (run by a model) of [the closed idempotency key](close-report-precedes-reservation.md).

## How it showed

A wallet without credits sent `POST /v1/streams/close` with `Nobleflow-Attempt: 0` and a new `Idempotency-Key` each time. Each report
wrote one ledger row, about 800 a second.

## Cause

From cluster version 2 on, a final report stores its key even if the key names no stream, because its request may still arrive. The report needs
a valid API key, but neither credits nor a slot, and no limit counts a wallet's reports. The rows expire like any receipt.

## Fix

A limit must not refuse the reports of a caller that aborts many real requests at once, because that caller would then be charged. So the ledger counts only the reports whose key
names no stream: a wallet may send 500 at once, and then 10 a second. A further one gets 429 and writes nothing. Our clients repeat it, and by then a real request
has arrived, so its key is known and the report passes. A report for a known key writes at most one row for each reservation.

A bucket in each router process was rejected, because the bound would grow with the cluster, and a router cannot tell the two kinds apart. The bucket is one row of `fences`, so it also works without the log.

## Test

`tests/simulation/billing/test_close_report_limit.py`. Of 1,600 reports in 2 s, about 520 write a row, and the report of a real request in that flood is still refunded.
