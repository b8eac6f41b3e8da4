# record-12: a caller with a very long prompt left before its receipt, and stayed reserved

Found as record-12 by the independent tester of a recorded load under faults (a model).

## How it showed

A streaming OpenAI request with its own key left while its response waited for a worker to count the prompt. The balance
stayed reserved, and the next request got 402.

## Cause

The leader took the reader that waits for that count for one that had got the receipt.

## Fix

Every sink that loses its client before it has written the receipt reports that, so the stream is withdrawn. Such a sink
is never verified, so no token is journaled for it.

## Test

`test_reservation_is_released_if_the_caller_leaves_while_a_long_prompt_is_counted` in
`tests/simulation/billing/test_reader_verification.py`.

## Cost

The response to such a prompt starts at the first keepalive check after the assignment, up to 0.5 s later, and no longer
at the first token.
