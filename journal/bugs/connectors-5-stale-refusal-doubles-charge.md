# connectors-5: a call paid twice after an identical one was refused and stopped

Found as connectors-5 by the independent tester of the clients (a model).

## How it showed

A call got 429 and was stopped during the SDK's backoff. The user sent it again, that response was lost, and 80 tokens
cost 160 credits.

## Cause

The retry took the first call's unused refusal for its own. It came from the fix of
[known-1](known-1-retry-of-a-refused-request.md).

## Fix

See [history-7](history-7-stale-refusal.md).

## Test

`test_refusal_that_was_not_retried_does_not_affect_the_next_call` in `tests/unit/api/test_repeated_requests.py`.

## Cost

None.
