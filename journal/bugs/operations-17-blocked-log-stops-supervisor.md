# operations-17: A blocked stderr stopped the supervisor

## Found by

operations-17, independent tester of the operator's tools (a model).

## How it showed

While nobody read the router's stderr, a killed process was not restarted, and SIGTERM had no effect.

## Cause

The supervisor wrote its log synchronously, before the restart.

## Fix

It uses the same bounded queue and writer thread as its children. The thread blocks all signals, and holds no lock that
a forked child needs.

## Other attempts and options

`O_NONBLOCK` would also change the descriptor for other programs. Polling before a write races with the children's
writes.

## Test

`tests/integration/test_router_process.py`: `test_supervisor_restarts_a_process_and_stops_while_stderr_is_blocked`.

## Cost

One more thread, and up to 1 s at the exit while stderr is blocked.
