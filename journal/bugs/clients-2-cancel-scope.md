# clients-2: a request that an AnyIO scope cancelled stayed connected

## Found by

clients-2, independent tester of the clients (a model).

## How it showed

Under `anyio.move_on_after`, or in a Starlette response whose user left, 300 of 300 tokens were charged.

## Cause

`HedgedReader.aclose` forgot its reads and then awaited `gather`. AnyIO cancels every wait inside a cancelled scope, not
only the first, so the tasks that close the connections were cancelled before their first step.

## Fix

Discarding a read is now a plain call. It cancels the read and starts the closing task at once, and a caller waits for
that task only through a shield. All three places that discard reads use it.

## Other attempts and options

A shield around `aclose` alone would have left the same mistake in the two places that discard hedges.

## Test

`tests/unit/client/test_disconnection.py`: `test_anyio_scope_disconnects`, for the native client and the transport.

## Cost

None in behaviour. Time was not measured.
