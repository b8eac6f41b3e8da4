# clients-16: `break` left a Python stream connected and billed

## Found by

clients-16, independent tester of the clients (a model).

## How it showed

The documented loop was left after one token, and 200 were charged.

## Cause

Nothing reacted to the end of a loop, and two reference cycles kept even a dropped stream alive until a garbage
collection.

## Fix

A loop gets a small iterator object, whose finalizer disconnects. So does that of the stream, which has no cycle any
more. Both only schedule a call on the event loop, so they are safe in any thread. The next read reconnects.

## Other attempts and options

Removing the cycles alone would have passed the tester's case, but the documented example keeps the stream in a
variable, and would still have paid in full.

## Test

`tests/unit/client/test_disconnection.py`: `test_break_disconnects_and_the_next_loop_resumes` and
`test_dropped_blocking_stream_disconnects`, with the garbage collector off.

## Cost

A program that reads one stream in several loops reconnects for each.
