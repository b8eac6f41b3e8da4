# operations-5: a repeated drain request killed a router

## Found
operations-5, by an independent tester of the operators' tools (a model).

## How it showed
Process 0 stalled for 3 s, so `drain` repeated its request. All open answers were cut.

## Cause
Each process that got the request sent SIGTERM to the supervisor, for which a second one means to abort.

## Fix
They send SIGUSR2, which starts a drain and never aborts one. Only a second SIGTERM or SIGINT aborts, so stopping the
unit after `drain` is safe too.

## Test
`tests/unit/router/test_supervisor.py`.

## Cost
Not measured.
