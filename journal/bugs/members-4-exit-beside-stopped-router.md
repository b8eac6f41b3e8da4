# members-4: a graceful restart stranded streams if the third router had stopped gracefully

## Found
members-4, by an independent tester of membership changes and deletions (a model).

## How it showed
C got SIGTERM, and streams opened afterwards. Overlapping graceful restarts of A and B, or a lost resignation of B, left
them with 503 until C returned. Every exit code was 0.

## Cause
The drain waited for a confirmed resignation only beside a failed member. A stopped one is as absent, and no leader of a
later segment or term holds its resignation.

## Fix
The drain waits unless both other members keep running, or both have announced a drain ([the rule](../graceful-exits.md)).

## Other attempts, and limits
An overlap of more than 10 s still looks like a shutdown of the cluster. That is known-7.

## Test
`tests/simulation/router/test_graceful_exits.py`: the `stopped` cases of `test_follower_waits_until_the_leader_has_its_resignation`.

## Cost
Beside a stopped or draining router, a drain without a leader lasts until `drain_timeout_seconds`, and exits with 1.
