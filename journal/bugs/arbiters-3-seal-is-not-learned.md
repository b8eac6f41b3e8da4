# arbiters-3: running members never learn of a seal

Status: open

**Found by** an independent test of the fixes of 0.7.0, on real processes (run by a model).

**How it shows.** A leader that was cut off sealed its segment and exited. The other two members ran, and answered 503 until one restarted.

**Cause.** Each boot asks the ledger once for each generation.

**Proposed fix, not tried.** Ask again every few seconds while a replica has no leader. The count of reservations must keep its own interval.

**Test.** `test_arbiters_3_running_members_learn_of_a_seal`, expected to fail.
