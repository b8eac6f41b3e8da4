# clients-18: the transport gave up at a second restart during a long prefill

## Found by

clients-18, independent tester of the clients (a model).

## How it showed

Two graceful restarts over 60 s apart, before the first token, ended in APIConnectionError without a retry.

## Cause

Only an event reset the time of the first failure. A resumed connection with keepalives did not.

## Fix

In the reader that all four clients share, any data that arrives more than 6 s after the last failure ends the outage.

## Other attempts and options

Counting every successful response would let a router that answers and then fails at once keep a client retrying for
ever.

## Test

`tests/unit/client/test_disconnection.py`: `test_only_a_lasting_connection_restarts_the_retry_timeout`. The JavaScript
client has the same rule, without a test of its own.

## Cost

None.
