# recovery-3: `ledger status` exits with 0 while a standby's service is far behind

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A standby returned after heavy writes. Once the status was 0, the primary was killed. That standby was elected, and the first deposit took 8 and 13 s.

**Cause.** `is_replaying` was true only during the call that had discarded the cache. It missed a backlog, and a cold start that continued after a lost connection. The election did not use it.

**Fix.** It is now a state of the cache: true until the service has seen its database and has reached its head, and while it is over 1 s or 200 batches behind. A standby in that state is reluctant, so it loses a tie.
If it has more WAL and wins, it hands over as in [recovery-2](recovery-2-no-failover-during-replay.md).
A cache that is ahead of its standby, as that of a cloned former primary can be, is not ready either. It is replayed from the start once that database has not advanced for 3 s, instead of at the promotion.

**Test.** `test_replay_is_reported_if_it_starts_from_nothing_or_is_long`, `test_standby_that_stays_behind_the_cache_is_replayed_from_its_start` and `test_standby_is_reluctant_while_its_service_replays`.

**Cost.** `ledger status` exits with 4 for longer after a node's return, and while a standby's copy of the log is damaged.

**What remains.** An idle standby's service looks at its database once a second, so the status can be that much out of date.
