# record-9: A vanished client kept a draining router from exiting

## Found by

record-9, independent tester who recorded a load under faults (a model).

## How it showed

The router logged `drain completed`, and exited 5 minutes later.

## Cause

Unsent bytes count as an unfinished response, but a client's liveness was checked only until its response ended.

## Fix

A draining router checks every connection with unsent bytes once a second, and aborts the half-open ones. A slow client
still gets its answer.

## Test

`tests/unit/api/test_connections.py`: `test_vanished_client_of_a_complete_answer_does_not_delay_the_exit`.

## Cost

One pass over the connections per second during a drain. Not measured.
