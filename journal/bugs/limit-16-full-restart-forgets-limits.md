# limit-16: a wallet got its free tokens again at each process, and after each restart

Status: open

**Found by** a review of the documented limits (a model). It is the rest of [known-13](known-13-unpaid-work.md).

**Cause.** The count of discarded tokens and the rule of one request at a time held only in one process's memory. So did quarantines and the limit of a harmful wallet after a restart.

**Fix.** From cluster version 3 on, the processes [share them](../shared-limits.md), and a limited wallet has one permit in the whole cluster. `tests/simulation/scheduling/test_shared_limits.py` shows that, also across a rolling restart.

**What remains.** All routers that restart at once forget the tables. No wallet or worker can cause that. Writing the tables to each process's disk would close it, and was not attempted.

**Test.** Expected to fail: `test_limit_16_quarantine_survives_a_simultaneous_restart_of_all_routers` in `tests/known_issues/test_worker_issues.py`.
