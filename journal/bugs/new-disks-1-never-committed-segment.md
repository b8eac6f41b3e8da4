# new-disks-1: a segment that had never committed waited for `force-close`

## Found
By seed 18 of `journal_faults.py`, after the fix of consensus-1. The simulation had been changed to force such a segment
closed.

## How it showed
The segment returned on an old disk after both other disks had been replaced, and never ended.

## Cause
Two new disks cannot elect a leader.

## Fix
Its members drop it ([design](../new-disks.md)). The simulation is again that of release 0.3.0.

## Test
That seed. `test_journal_identities.py`: `test_segment_without_a_commit_is_dropped_if_two_members_have_new_disks` and
`test_only_copy_of_a_commit_waits_for_the_operator`.

## Cost
One more log record for each segment and member.
