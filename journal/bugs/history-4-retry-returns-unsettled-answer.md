# history-4: known-1 still showed while the earlier call's settlement was delayed

Found as history-4 by the independent tester of a recorded load (a model).

## How it showed

A router lost only the ledger. A call completed there, the next identical one got 503, and its retry returned the first
call's answer.

## Cause

After a refusal, a retry left the key's stream only if that was settled. The fault that caused the refusal also delayed
the settlement.

## Fix

It leaves a stream that has ended. That is safe since [history-1](history-1-retry-after-503-is-charged-twice.md),
because the call's own stream is recognized by its arrival.

## Test

`test_retry_after_503_gets_its_own_stream_exactly_once` in `tests/unit/api/test_repeated_requests.py`, with an unsettled
stream.

## Cost

None.
