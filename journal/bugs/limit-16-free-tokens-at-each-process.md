# limit-16: a wallet got its free tokens again at each process, and after each restart

Status: fixed

**Found by** a review of the documented limits (a model). It is the rest of [known-13](known-13-unpaid-work.md).

**Cause.** The count of discarded tokens and the rule of one request at a time held only in one process's memory. So did quarantines and the limit of a harmful wallet after a restart.

**Fix.** From cluster version 3 on, the processes [share them](../shared-limits.md), and a limited wallet has one permit in the whole cluster. Each process also stores the tables in a file.

**Not changed.** The first round of closed requests is still free, and so is another once the count has decayed. See known-13.

**Test.** `tests/simulation/scheduling/test_shared_limits.py` and `tests/unit/router/test_shared_table_file.py`. On three real routers, a wallet that had left nine requests then got one of three
concurrent ones, at different routers, also after all three were killed and restarted (one run).

**Cost.** That of the tables.
