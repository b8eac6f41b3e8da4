# erasures-2: a simultaneous SIGTERM to all routers took over 10 s

## Found
erasures-2, by an independent tester of the fixes to deletions and graceful exits (a model).

## How it showed
Three routers with open streams got SIGTERM together. The last exited after 10.6 s instead of 3 s, so stopping and then
starting all of them stalled the streams for 14 to 18 s.

## Cause
The second fix of known-7 made every leader with two resigned followers wait for their restart.

## Fix
The leader does not wait if both followers were alive and draining during its own drain ([the rule](../graceful-exits.md)).
In four runs of the tester's scenario, the exits took at most 3.2 s, and the stalls at most 4.7 s.

## Test
`tests/simulation/router/test_graceful_exits.py`: `test_simultaneous_stop_of_all_routers_awaits_no_restart`.

## Cost
If all three members drain at once and only two return, their open streams wait for the third, as before that fix.
