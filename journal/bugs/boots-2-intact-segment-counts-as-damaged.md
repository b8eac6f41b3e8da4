# boots-2: an intact last segment of an old timeline is not archived

Status: open

**Found by** an independent test of the fix of inquiries-1 (run by a model).

**How it shows.** The archive is down, and a standby follows a failover and is then cloned. It logs "a damaged WAL file is not archived", and keeps the old timeline's last segment as `.damaged-*`, in 2 of 2 runs.
By reading, a replay of the latest timeline loses nothing, because that timeline's file of the same number has the same records.

**Cause.** A standby marks that incomplete segment as ready without the suffix `.partial`. `pg_waldump` fails at the switch point, which counts as damage.

**Proposed fix.** Pass the switch point from the history file as `--end`. No fix was built.

**Test.** `tests/known_issues/test_archive_issues.py`, expected to fail.
