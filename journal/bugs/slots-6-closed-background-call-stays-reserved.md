# slots-6: a keyless background call that closed before its receipt stayed reserved

Found as lifecycle-6 by the independent tester of a stream's life (a model).

## How it showed

The wallet's next request got 402, 20 s after the close.

## Cause

The leader inferred a derived key from `cancels_on_close`, which is never set with `background`. So it waited a whole
resume window for a repeat of the application's key.

## Fix

`NewStream.is_key_derived` states it.

## Test

`test_background_call_that_closes_during_the_prompt_check_is_released` in `tests/simulation/streams/test_reader_changes.py`.

## Cost

16 bytes in the OPEN of an SDK's call.
