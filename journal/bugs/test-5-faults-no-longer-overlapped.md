# test-5: a fault scenario waited for the replacement that it should have timed

## Found
test-5, by a review of the tests that had been changed after a failure (a model).

## How it showed
`failing_leader_disk_then_dead_follower` waited up to 17 s for the replacement before its kill, which hid known-18.

## Cause
The scenario had been changed instead of the system.

## Fix
It kills the follower after 9 s again. See [known-18](known-18-late-replacement-of-leader.md).

## Test
That scenario, in `audit/scenarios/progress.py`.

## Cost
None.
