# known-19: a drain ended during the election of its successor

## Found
known-19, from the known issues of release 0.3.0; reproduced by an independent tester (a model).

## How it showed
With one of three routers down, overlapping graceful restarts of a few seconds stranded the open streams.

## Cause
The drain combined a flag from before the leadership transfer with the segments led after it, and exited with no leader to
resign to.

## Fix
A drain is complete only when its exit is safe ([the rule](../graceful-exits.md)). It is evaluated from the present state.

## Test
`tests/simulation/router/test_graceful_exits.py`: `test_leader_does_not_exit_during_the_election_of_its_successor`.

## Cost
An exit waits for one more heartbeat, up to 0.1 s.
