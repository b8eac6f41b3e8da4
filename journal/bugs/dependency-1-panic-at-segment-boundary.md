# dependency-1: a crash at the end of a WAL segment stops the remaining standby

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The primary was killed when both standbys' WAL ended at a segment's boundary, inside a record. One was promoted. The other logged `invalid contrecord length` and a PANIC, restarted,
and waited for the dead node, so no deposit succeeded in 25 s. The new sweep showed a second form: if the new primary had not reached the next segment, the standby never streamed, and the first deposit took 24 s.

**Cause.** The standby's replay waited for the rest of the record in segment N + 1, so it requested the new timeline from there. That timeline forks in segment N.

**Fix.** If the WAL ends at the fork and fills its segment, the node stops the server, writes the new timeline's history file and first segment as a promotion does, and starts it again. See [the design](../timeline-switch.md).

**Test.** `tests/integration/test_ledger_timeline_switch.py`, `tests/unit/ledger/test_wal_segments.py` and `benchmarks/ledger_timeline_sweep.py`.

**Cost.** One restart of PostgreSQL in such a failover.

**What remains.** A node whose PostgreSQL exits for another reason still restarts as a whole, and so needs both peers.
