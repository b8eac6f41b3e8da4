# members-5: with one link cut, the leadership kept returning to a draining router

## Found
members-5, by an independent tester of membership changes and deletions (a model).

## How it showed
The link between A and C was cut, and B got SIGTERM: 29 elections in 30 s.

## Cause
The fix of cluster-6 transferred the segment to the follower that reaches both others, whose drain transferred it back.

## Fix
A cut link causes no transfer to a draining follower.

## Other attempts, and limits
With three routers, B still exits with 1 at `drain_timeout_seconds`, because the segment has no quorum without it.
That code is correct: with 0, the operator would take the stop for harmless, while A and C can commit nothing.

## Test
`tests/simulation/journal/test_member_selection.py`: `test_cut_link_does_not_return_the_leadership_to_a_draining_router`.

## Cost
During that drain, the member that cannot reach the leader answers 503.
