# recovery-1: a replay that continues on another database loses acknowledged rows

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A service lost its connection during its replay, and continued on a database without the last batches: a new clone, or a standby whose replay lagged.
926 of 1.2 million wallets were then missing in one run, and 3,028 of 600,000 in the other, whose audit exited with 0. The wrong cache was later stored as pages.

**Cause.** A replay omits the changes that stored pages already have: those before the last batch's `first_sequence`, and those of a page that is ahead of it. So the cache depends on batches after its own head.
A new connection only dropped the pages that were ahead. It then loaded their older versions, and never applied the omitted changes. A warm cache has the same dependency, which the new test showed.

**Fix.** `PageCache.source_head` is the head of the newest snapshot that the cache has read. While it is after the cache's head, each `follow_log` first verifies that the database has that sequence and digest, and otherwise
starts again. The hash chain covers everything up to the cache's head. `discard_later_pages` is gone, so no caller has to announce a new connection.

**Rejected options.**

- Recording only the snapshots from which a page was ahead. A page that batch N + 1 stored has the sequence N, so it is not ahead of a cache at N, but a database that ends at N lacks it. A page that the retention has deleted has no sequence at all.
- Discarding every incomplete replay at each connection. A standby's service connects every 2 s, and a starting node restarts PostgreSQL, so long replays would repeat.

**Test.** `tests/unit/ledger/test_log_replay.py` interrupts a cold and a warm replay after each load, and continues it on shorter and on diverged databases. Six of its 18 cases failed before.

**Cost.** One more query in a `follow_log` that starts behind the last snapshot that it has read. The only writer never does.
