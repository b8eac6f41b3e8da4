# readers-6: a half-closed non-streaming caller that left after 27 s paid for its answer

Found as readers-6 by an independent tester of the fixes for readers (a model).

## How it showed

The caller shut down its sending side, and closed 12 s before the end of a long answer. It paid 400 credits.

## Cause

The probes of a half-close had used all seven bytes that can precede a response, so the verification of open-7 had none
to write, and passed.

## Fix

The last probe, after 26 s, is gone, which leaves a byte for the verification.

## Test

`test_whole_answer_is_free_if_its_half_closed_caller_leaves_after_the_last_probe` in
`tests/simulation/billing/test_reader_verification.py`.

## Cost

A half-closed caller that leaves after 6 s may be noticed only at the end of its answer, which is free.

A second verification of such a caller has no byte left, and [waits for a TCP keepalive](buffers-1-half-open-repeat-is-billed.md).
