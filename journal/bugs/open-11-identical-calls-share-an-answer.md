# open-11: concurrent identical SDK calls can share an answer

Status: open

Listed as open-11 by a review of the project's journal (a model).

## How it showed

In the simulator, two identical calls overlap, and the first loses its connection. Its retry returns the second's receipt.

## Cause

Both have the same derived key, which names the later stream.

## Why it is not fixed

A retry of either call has the same bytes, and its first connection may still look open. The shipped transport or an
`Idempotency-Key` avoids it. [known-2](known-2-retry-after-a-stopped-twin.md) has the double charge.

## Test

Expected to fail, in `tests/known_issues/test_billing_issues.py`:
`test_open_11_concurrent_identical_calls_get_separate_answers_if_one_is_retried`.
