# storage-1: a preallocated WAL segment can make a standby's vote omit its last records

Status: fixed

**Found by** a model, while it examined the WAL of a trial of [the timeline sweep](../timeline-switch.md). No run has shown a loss.

**How it showed.** `pg_waldump --path` failed on an intact standby with `invalid WAL segment size`.

**Cause.** Without a file name, that tool reads the segment size from the first segment in the directory's order, which may be a preallocated file of zeros. A detaching node uses it to tell an incomplete
record from one that the server has received but not replayed yet, and took the empty output for the former. It could then vote with an earlier position than it had acknowledged, and a node with less WAL could win.

**Fix.** The node names the first and the last segment of the range.

**Test.** `tests/integration/ledger/test_wal_end.py`.

**Cost.** None.
