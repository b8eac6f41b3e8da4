# serving-3: two members released their logs, and a charged answer was lost

**Found by** an independent tester of the fixes to routers and clients (a model).

**How it showed.** The disks of members B and C failed as their segment closed, and A gave D a copy. B and C restarted with working
disks, and A with an empty one. They closed the segment again without a delivered answer, which then got 410 everywhere, in 4 of 4 runs.

**Cause.** A regression from the fix of [partitions-1](partitions-1-shared-log-on-full-disk.md); before it, only a segment with a
deletion was exposed. A and D counted as two other routers, so B and C both released their logs. A file that another segment
needed kept a prefix, so both were old disks, and a recovery does not ask D.

**Fix.** Every other holder must have the archive. The holders include all voters, so at most one voter releases its log.
That was not enough with two voters, and [logs-1](logs-1-released-log-of-two-voters.md) has the present rule.

**Rejected option.** Requiring only the closing configuration's voters would also release a segment that has a former member. But
a member that learns of the close from a notice does not know them.

**Test.** `test_two_full_members_keep_their_logs_although_an_added_holder_has_the_archive`.

**Cost.** A segment with an absent or former holder keeps its log file on a full disk, with any deleted prompt in it
([operations-11](operations-11-full-disk-keeps-text.md)).
