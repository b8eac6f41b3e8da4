# pages-4: the repair on SQLite replaced acknowledged commits by an outdated file

Status: fixed

**Found by** an independent tester of [the mirror](../ledger-mirror.md) (a model).

**How it showed.** After a crash, a block of the mirror's WAL and an old page of `ledger.sqlite3` were zeroed. The mirror had lost ten deposits
but matched its own digest, so it was copied over the only file that had them.

**Cause.** A digest proves that a file is whole, not that it is current. Only the other file could tell, and it was ignored once it was damaged.

**Fix.** The file `commit-count` is synced after both commits and before any answer. No file with fewer commits is served or copied. If that record is
damaged too, a damaged file is not replaced. It also detects two files that went back together. Reading the count from the damaged file was
rejected: it fails for a lost first page, and a flipped bit in it would prevent a correct repair.

**Test.** `test_outdated_file_never_replaces_acknowledged_commits` and `test_damaged_commit_count_prevents_only_a_repair`.

**Cost.** A third sync for each commit. Such a pair of faults needs a restore.
