# clients-10: the JavaScript client ignored an abort while the loop body ran

## Found by

clients-10, independent tester of the clients (a model).

## How it showed

An application aborted while it awaited a slow consumer. 300 tokens were charged instead of about 40.

## Cause

Only a read in progress listened to the signal.

## Fix

The stream listens to the signal for the duration of each `yield`, closes its connections on an abort, and throws when
the loop continues. It no longer starts a read on a connection that is already aborted.

## Test

`tests/unit/client/test_disconnection.py`: `test_javascript_abort_in_the_loop_body_disconnects`.

## Cost

Two listener calls for each batch of tokens. Not measured.
