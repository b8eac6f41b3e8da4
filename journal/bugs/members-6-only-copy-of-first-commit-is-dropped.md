# members-6: the only copy of a segment's first commit was dropped

## Found
members-6, by an independent tester (a model), in a review of changed tests. Shown in the simulator only.

## How it showed
A segment had one commit. One member restarted, and the others returned with empty disks. The first dropped its copy.

## Cause
The first commit was recorded only with the next entry, so the restarted member took the segment for uncommitted.

## Fix
A member also records it when it applies its first entry.

## Other attempts, and limits
A member that crashes before that write still cannot tell. That needs two lost disks, which is outside the assumptions.

## Test
`tests/simulation/journal/test_identities.py`: `test_only_copy_of_a_commit_waits_for_the_operator[1]`.

## Cost
At most one more write for each segment and member. Time not measured.
