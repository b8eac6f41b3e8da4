# dependency-3: a standby that stops while it receives a timeline's first segment cannot start

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** After SIGTERM to the nodes in quick succession, all three waited without end, because one database "is unreadable and may hold the newest commits". SIGKILL did the same.

**Cause.** The receiver creates the new timeline's first segment as zeros, and fills it from its start. At the next start, PostgreSQL prefers that file to the complete one of the parent, and finds no checkpoint in it.

**Fix.** Before it replays a database, the node copies the parent's WAL up to the fork into that file, if the two differ only where it has zeros. That also starts a database which 0.6.0 has left in this state. See [the design](../timeline-switch.md).

**Test.** `test_standby_that_ends_while_it_receives_the_first_segment_stays_readable`, and `tests/unit/ledger/test_wal_segments.py`.

**Cost.** A node's start reads at most two segments more.
