# slots-4: a background retry that closed before its receipt was charged

Found as lifecycle-4 by the independent tester of a stream's life (a model), and as load-2 by the independent tester of
a recorded load under faults (a model).

## How it showed

The retry of a streaming `background` call closed while its long prompt was counted, and paid for the whole answer.

## Cause

A leader accepts a missed receipt only from the reader that created the stream, and only if no other has attached. A
retry attaches up to three readers in turn. Between two of them, nothing reported a close at all.

## Fix

Later readers of an HTTP request carry the id of its first, and count as the same caller. A handler whose client leaves
between two readers reports the missed receipt itself.

## Failed attempts

Looking the key up first, so that a background retry creates its stream without `AcceptanceSink`, left one of six
callers charged.

## Test

`test_background_call_that_closes_during_the_prompt_check_is_released` and
`test_background_retry_that_closes_between_two_readers_is_released` in `tests/simulation/streams/test_reader_changes.py`.

## Cost

One more field in `Subscribe` and `Unsubscribe`. As for a first attempt, a close revokes nothing once a token is
journaled.
