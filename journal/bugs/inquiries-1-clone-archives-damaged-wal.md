# inquiries-1: a cloned node replaced an intact file of the archive with a damaged one

Status: fixed

**Found by** an independent test of the fix of [restores-5](restores-5-clones-leave-a-gap-in-the-archive.md) (run by a model).

**How it showed.** A node was cloned because a WAL file that awaited the archive was damaged. It archived that file after the other nodes, and a replay restored 120 of 5,120 credits.

**Cause.** Retained files were archived without a check, and the manual's `archive_command` replaces a file.

**Fix.** The node runs `pg_waldump` on each retained segment. It logs one that fails, and keeps it as `.damaged-NAME` instead of archiving it.

**Rejected.** A command that keeps an existing file fails if the damaged copy arrives first. Retaining nothing from an unreadable database would discard intact files, and miss a standby that is cloned because damage left it behind.

**Test.** `tests/integration/test_wal_archive.py`. The first case passes on real processes.

**Cost.** One `pg_waldump` for each attempt to archive a retained segment.

**What remains.** By reading, a record that crosses the file's start or end is not checked, and PostgreSQL's own archiver checks nothing.
