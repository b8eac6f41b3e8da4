# regressions-1: staggered graceful stops exited with 0, and stranded streams

## Found
regressions-1, by an independent tester of the latest fixes (a model).

## How it showed
Three of five routers got SIGTERM 3 or 4 s apart, and the first relayed an OpenAI answer. Streams got 503 until one returned.

## Cause
[resignations-1](resignations-1-routers-time-out-together.md) limited a follower's wait for a preceding one. After that timeout,
both could resign at once.

## Fix
The timeout is gone. A follower resigns only when no draining follower with a lower process id is left in its segments, as long as
two other routers accept segments. A leader whose followers both drain replaces the one with the lower id at once, so the other
does not wait for its long answers. Votes, commits and the rules of a replacement are unchanged.

## Other attempts, and limits
If the leader cannot replace it, the other follower exits with 1 at `drain_timeout_seconds`. Noticing a peer's drain still
relies on gossip within the 1.5 s that every drain lasts.

A permit from the leader for each resignation was rejected on paper: two followers could each hold the permit of one segment.

## Test
`tests/simulation/router/test_graceful_exits.py`: `test_follower_that_finishes_a_long_answer_does_not_resign_together_with_the_other`.
Its case of 5.9 s fails without the fix.

## Cost
The first follower's replacement starts before its exit. Not measured.
