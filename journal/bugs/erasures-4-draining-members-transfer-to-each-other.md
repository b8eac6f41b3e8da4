# erasures-4: two draining members transferred the leadership to each other

## Found
erasures-4, by an independent tester of the fixes to deletions and graceful exits (a model).

## How it showed
Four of five routers got SIGTERM together, and exited with 1 after 30 s. No stream was lost. Two of three can do the same.

## Cause
A transfer selected the most advanced follower, and the highest process id among equals, even if that one drained too.
In the simulator, two draining members then held 50 elections a second.

## Fix
A drain never transfers a leadership to a draining member. If both followers drain, the leader keeps the segment and holds
their resignations. Only the choice of the successor changes, and the model already allows any.

## Other attempts, and limits
A mere preference for other followers was not built, because three draining members would still transfer in a cycle.

If all three members drain at once while two other routers run, the leader waits for a follower's return, so that it can
move the segment. Without one, it exits with 1 after `drain_timeout_seconds`, and all three must return (known-7).

## Test
`tests/simulation/router/test_graceful_exits.py`: `test_two_draining_members_transfer_the_leadership_to_the_third`.

## Cost
None.
