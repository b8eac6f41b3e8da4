# exits-1: two followers resigned at once, and stranded their streams

## Found
exits-1, by an independent tester of the fixes to fences and deletions (a model).

## How it showed
Two members of a segment among five routers got SIGTERM together. Both exited with 0, but in 2 of 9 runs the stream stalled
until one returned.

## Cause
A draining follower waits for a replacement only after its leader has reported a missing member. Two that resigned within one
heartbeat both saw three serving members, and left the leader without a follower to commit a replacement.

A follower also did not wait for a vacancy to be filled. If the only candidates had started less than 2 s before, the leader
removed the first follower without a replacement, and the second exited with 0.

## Fix
While two other routers accept segments, draining followers resign in order of process id, and a vacancy counts as a repair
that the drain awaits ([the rule](../graceful-exits.md)). Votes and commits are unchanged.

## Other attempts, and limits
With only one remaining router there is no replacement, so streams still wait for a return (known-7).

## Test
`tests/simulation/router/test_graceful_exits.py`: `test_stream_continues_after_concurrent_exits_of_its_members` and
`test_draining_follower_waits_until_a_new_router_fills_the_vacancy`.

## Cost
The second follower exits about 1 s later. [regressions-1](regressions-1-staggered-exits-strand-streams.md) limits its wait.
