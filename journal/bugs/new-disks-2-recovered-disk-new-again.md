# new-disks-2: a disk that had recovered counted as new in the next generation

## Found
By the model, in 7 steps, once its progress check covered new disks again.

## How it showed
B lost its disk during a change of members and recovered. A then lost its own, and the segment waited for `force-close`.

## Cause
The next generation named B's earlier disk.

## Fix
A recovery also counts in the next generation, unless the lost disk may have decided it ([design and
proof](../new-disks.md)).

## Test
`tests/model/check`. `test_journal_identities.py`:
`test_disk_that_recovered_during_a_change_is_not_new_in_the_next_generation`.

## Cost
One more field in a segment's state record.
