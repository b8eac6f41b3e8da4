# history-5: one retry started and paid for two streams

Found as history-5 by the independent tester of a recorded load (a model).

## How it showed

After a 429, the router stalled for 2 s while it accepted the retry of a `background` call. The short answer ended
meanwhile, and the same request started a second stream.

## Cause

A recorded 429 made the retry leave any ended stream, even the one that it had just created.

## Fix

See [history-7](history-7-stale-refusal.md).

## Test

`test_any_retry_of_a_refused_call_starts_exactly_one_stream` in `tests/unit/api/test_repeated_requests.py`.

## Cost

None.
