# restores-5: clones discarded unarchived WAL

Status: fixed

**Found by** an independent test of the operators' procedures (run by a model).

**How it showed.** Each node was cloned once during an outage of the WAL archive. Afterwards `ledger status` exited with 0, but a replay ended at a gap, with 100 of 5,120 credits.

**Cause.** The replaced database was removed with the files that awaited the archive.

**Fix.** [The clone retains them](../retained-wal.md), and the node archives them. That also covers the clones of cluster version 1.

**Test.** `tests/integration/test_wal_archive.py` and `test_unarchived_files_outlast_two_clones_and_are_a_fault_until_archived`. The first case passes on real processes.

**Cost.** Their disk space, until the archive works.
