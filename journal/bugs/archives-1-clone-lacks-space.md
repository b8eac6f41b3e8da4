# archives-1: after an outage of the WAL archive, a node that needed a clone never rejoined

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** The node had 465 MiB of database and 640 MiB of archived WAL on a disk of 1,300 MiB. Its clone failed for lack of space 18 times in
60 s.

After two failovers, two nodes needed a clone, and the ledger stayed down with three intact disks. A node that needed none fell below 192 MiB again
while it caught up, so `ledger status` exited with 4 for over 100 s.

**Cause.** The fix for dependency-4 frees only the 192 MiB that a node needs to join. Its detached server then archives the rest, but makes no
restartpoint, and so removes nothing.

**Fix.** A clone that fails for lack of space removes all archived segments before the checkpoint. Doing so before every clone would take WAL that the
other standby needs if this node is elected meanwhile.

While less than 192 MiB is free, a running node also removes the oldest of them, and only as many as it needs.

**Test.** `test_clone_without_space_removes_the_old_archived_segments` and
`test_running_node_removes_only_as_many_archived_segments_as_its_disk_needs` in `tests/unit/ledger/test_local_faults.py`.

**Cost.** The first clone still fails. A nearly full node can keep less WAL than `wal_keep_size`, so a standby that is far behind needs a clone sooner.
