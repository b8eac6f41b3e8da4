# connectors-10: a refused call got an earlier answer if its first retry was lost

Found as connectors-10 by the independent tester of the clients (a model).

## How it showed

A repeated prompt got 429, retry 1 reached no router, and retry 2 returned the earlier call's answer.

## Cause

A retry read only the outcome of the attempt just before it.

## Fix

See [history-7](history-7-stale-refusal.md).

## Test

`test_any_retry_of_a_refused_call_starts_exactly_one_stream` in `tests/unit/api/test_repeated_requests.py`.

## Cost

None.
