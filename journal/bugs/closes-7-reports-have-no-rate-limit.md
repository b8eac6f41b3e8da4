# closes-7: final close reports have no rate limit

Status: open

Found by an independent test (run by a model) of [the closed idempotency key](close-report-precedes-reservation.md).

## How it showed

A wallet without credits sent `POST /v1/streams/close` with `Nobleflow-Attempt: 0` and a new `Idempotency-Key` each time. Each report
wrote one ledger row, about 800 a second.

## Cause

From cluster version 2 on, a final report stores its key even if the key names no stream, because its request may still arrive. The report needs
a valid API key, but neither credits nor a slot, and no limit counts a wallet's reports. The rows expire like any receipt.

## Why it is not fixed

It was found too late for this release, and no fix was attempted. A limit must not refuse the reports of a caller that aborts many real
requests at once, because that caller would then be charged. Until then, an operator can stop such a wallet by revoking its API keys.

## Test

Expected to fail, in `tests/known_issues/test_overload_issues.py`:
`test_closes_7_wallet_without_credits_cannot_write_a_ledger_row_for_each_close_report`. No limit is defined yet, so it only requires
that at most half of 1,600 reports in 2 s write a row.
