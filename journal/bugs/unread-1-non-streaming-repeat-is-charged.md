# unread-1: a non-streaming repeat paid for an answer that it never got

Found as load-1 by the independent tester of a recorded load under faults (a model).

## How it showed

A streaming attempt with an `Idempotency-Key` received no byte. Its repeat with `stream=false` closed, or got 502, and
paid for the tokens so far.

## Cause

Only the first request decided whether an early end discards the tokens, and a buffered reader is not verified before
the end.

## Fix

Only a streaming reader makes the first token of an unbuffered stream billable. If such a stream has only buffered
readers, its leader proposes the new record BUFFER. From there on it is like one that a non-streaming request created,
including the [limit on unpaid work](known-13-unpaid-work.md).

## Rejected options

Adding `stream` to the request's hash would refuse a fallback that works. Withdrawing the stream and starting another
would invalidate a receipt that the caller may have.

## Test

`test_non_streaming_repeat_pays_only_for_a_delivered_answer` and
`test_non_streaming_repeat_obeys_the_limit_on_unpaid_work` in `tests/simulation/streams/test_reader_changes.py`.

## Cost

One more record type in journal format 4. The repeat waits until the router has dropped a half-open streaming attempt.
A tester (a model) measured 8.8 and 9.6 s for that, as buffers-3.

A stream that already has a token stays billed by the token: its caller has acknowledged the receipt, and can read all
that it pays for.
