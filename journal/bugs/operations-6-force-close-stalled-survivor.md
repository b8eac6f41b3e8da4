# operations-6: `force-close` released a segment whose survivor stalled

## Found
operations-6, by an independent tester of the operators' tools (a model).

## How it showed
The only survivor stalled for 1.6 s during the last poll. Its 100 delivered tokens were charged 0.

## Cause
The decision used the last poll alone, and took a timeout of 1 s for the absence of a copy.

## Fix
The request changes nothing, and answers 503, if a process that gossip calls alive, or that answered an earlier poll, is
silent in the last. Without any copy, it waits 15 s for unreachable members.

## Other attempts, and limits
A member that is silent to everybody for the whole wait cannot be told from a lost one. That is what the operator
confirms.

## Test
`tests/unit/router/test_force_close.py`: `test_silent_running_member_prevents_every_change` and
`test_survivor_that_restarts_during_the_request_closes_the_segment`.

## Cost
A release without a copy takes 15 s instead of 4.
