# record-10: under uvloop, the transport raised `AttributeError` instead of failing over

Found as record-10 by the independent tester of a recorded load (a model).

## How it showed

A router reset a connection just after its handshake, and the application's iteration raised `'NoneType' object has no
attribute 'getpeername'` in mid-answer.

## Cause

uvloop returns no socket for a closed transport, AnyIO calls `getpeername` on that, and the transport retried only
`TransportError`.

## Fix

The transport converts exactly that error to `ConnectError`, for attempts and for cancellations.

## Failed attempts and rejected options

Retrying every exception would hide the application's own errors, such as those of an event hook, for 60 s.

## Test

`test_connection_without_a_socket_is_a_failure_of_its_router` in `tests/unit/client/test_slow_requests.py`. It injects
the error; the find's script forced the real timing.

## Cost

None.
