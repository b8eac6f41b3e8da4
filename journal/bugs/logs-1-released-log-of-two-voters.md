# logs-1: one of two voters released its log, and a charged answer was lost

**Found by** an independent tester of the fixes to full disks (a model).

**How it showed.** C was down, so a segment had the voters A and B. B's disk failed as it closed, and C returned and fetched the archive.
B released its log, and restarted with a prefix of it. A restarted on an empty disk. They closed the segment again without a
delivered answer, in 3 of 5 runs.

**Cause.** A regression from the fix of [partitions-1](partitions-1-shared-log-on-full-disk.md), which that of
[serving-3](serving-3-two-released-logs.md) left open. A recovery asks only voters, and with two of them A had the only close marker.

**Fix.** A log is released without the catalog only if its segment closed in generation 0, and both other named members have the
archive. Every prefix then has those three voters, and a recovery needs the reports of both.

**Failed attempts.** This is the third loss from that release, after storage-1 and serving-3. Each earlier rule counted copies of the
archive, whereas safety depends on whom a recovery asks.

**Test.** `test_full_member_of_two_voters_keeps_its_log_although_the_third_router_has_the_archive`.

**Cost.** A closed segment that has changed a member keeps its log file on a full disk ([operations-11](operations-11-full-disk-keeps-text.md)).

**Leads of the same tester, from the code and not reproduced.** A closing entry behind a pending configuration has a term of generation 0,
but commits in generation 1. And a replaced member on a full disk releases its log without a durable departure; two such prefixes, an empty
disk and no ledger might give consensus-1 without a backup.
