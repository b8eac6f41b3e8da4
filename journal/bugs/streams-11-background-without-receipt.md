# streams-11: a background caller that never got its receipt was charged

Found as streams-11 by the independent tester of a stream's life (a model).

## How it showed

Of about 270 callers that reset their connection shortly before the response, 14 to 34 paid for a few tokens of a
cancelled stream, and 34 to 47 for the whole answer.

## Cause

Tokens were journaled while ACKNOWLEDGE was only proposed. A token counts as an acknowledgement, so the revocation had
no effect.

## Fix

A background stream journals tokens only after its ACKNOWLEDGE has committed, which is also when its receipt is sent or
the acknowledgement is revoked.

## Test

`test_background_caller_that_leaves_during_a_slow_acknowledgement_is_not_charged` in
`tests/simulation/billing/test_reader_verification.py`.

## Cost

The first token of a background stream can wait for one more commit. Not measured.
