# cluster-9: one cut link made a healthy segment look unavailable

## Found
cluster-9, by an independent tester of the cluster layer (a model).

## How it showed
The router that answered the operator could not reach the leader. `status` counted the segment as unavailable, and
`force-close` ended its stream as `journal_lost`.

## Cause
Only the leader's own answer proved that a segment had a leader.

## Fix
A member that follows a silent leader proves it too. A leader that cannot commit reports the new state `stalled`, where
it used to look like a follower. The segment counts as `repairing`, since nothing is known of its voters, so `drain`
still waits.

## Test
`tests/unit/router/test_force_close.py`: the case `cut_off_leader`, and
`test_segment_is_unavailable_only_if_nobody_serves_it`.

## Cost
Not measured.
