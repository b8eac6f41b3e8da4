# storage-1: full disks and one deletion destroyed every answer of a segment

## Found
storage-1, by an independent tester of storage faults (a model).

## How it showed
A response of an open segment was deleted. All three disks then filled between the closing entry and the catalog. After 20 s
the routers restarted, and the segment's other answers were on no disk.

## Cause
The fix of [operations-11](operations-11-full-disk-keeps-text.md) took two peers' reports of the deletion as proof that they had
stored the close. So all three released their logs. Without a close marker, the next start deleted the archives too.

## Fix
`ItemsErased` says whether the sender's disk has the close marker and the complete archive. A log is released without the
catalog only if two other routers have said so within the last 2 s.

## Other attempts, and limits
A start still deletes an archive that no marker or snapshot names. Only they have the location of its index, and only the catalog
has its deletions and retention, so keeping the file would need a recovery tool and another expiry. That was not built. Such an
archive now has its log or two other copies, unless the catalog is corrupt, which counts as a lost disk.

A later review found no loss through that deletion within the assumptions. A log is released only after a snapshot or the catalog
names the archive, or for the reason above, or when the member was replaced. So an unnamed archive has its log, or this member has
lost synced data and another one has every item. A member that missed the close and restarts during its fetch also deletes its part,
but two others have committed the close. Where every copy is damaged, the file would not help: its items have no boundaries or
checksums outside the index, and it could revive deleted answers.

In 336 simulated runs, all members crashed at some step of a close, and one lost its log, snapshot, catalog or all three. In 215, it
deleted its archive at the start. Every member then served every item.

## Test
`tests/simulation/journal/test_erasures.py`: `test_full_disks_keep_the_log_until_two_other_routers_have_stored_the_close`.
`test_full_disk_keeps_the_log_of_a_segment_that_closed_without_the_third_member` covers one full disk, one lost disk and one absent router.

## Cost
While two members' disks are full, a deleted prompt stays in their logs.
