# dependency-4: an outage of the WAL archive goes unreported, and keeps the ledger down

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** `ledger status` exited with 0 until unarchived WAL had filled all three disks. After the archive's return, all nodes waited for free space without end.

**Cause.** A node starts no server below 192 MiB, and only the server archived and removed WAL. The status knew neither the archive nor the free space of a running node.

**Fix.** A file that has waited 10 s for the archive is a fault, and so are under 192 MiB of free space. A node that waits for space runs `archive_command` itself, and removes archived segments before its last checkpoint, the oldest first, until it may join.
Running the server detached was rejected: it may not start on a full disk, and a standby removes WAL only after a new checkpoint of a primary. `pg_stat_archiver` was rejected, because it does not count a command that hangs.

**Test.** The last two tests of `tests/unit/ledger/test_local_faults.py`.

**Cost.** Such a node may keep less WAL than `wal_keep_size`, so a peer may need a clone. A secret's rotation waits while either fault is reported.

**What remains.** With `archive_library` instead of a command, the operator must free the space.
