# history-2: after a router's pause, a retry returned the previous call's answer

Found as history-2 by the independent tester of a recorded load (a model).

## How it showed

Of two consecutive identical calls, the second timed out at a paused router. Its retry returned the first call's id and
text.

## Cause

The fix of [known-2](known-2-retry-after-a-stopped-twin.md) asked whether the cancelled stream began before the recorded
answer ended, and compared `created_at`, in whole seconds, with a fractional time.

## Fix

It compares the exact arrival that [history-1](history-1-retry-after-503-is-charged-twice.md) stores.

## Failed attempts and rejected options

Rounding the other way would charge known-2's caller twice whenever the stopped request began in its answer's last
second.

## Test

`test_retry_of_a_cancelled_stream_does_not_get_the_answer_that_ended_just_before_it` in
`tests/unit/api/test_repeated_requests.py`.

## Cost

None beyond history-1's.
