# arbiters-2: a restart of the first router uses up the seal

Status: open

**Found by** an independent test of the fixes of 0.7.0, on real processes (run by a model).

**How it shows.** All routers stopped gracefully. One started alone, and its next drain exited with 1 after 30 s. It and a second router then waited for the third.

**Cause.** A sealed generation admits one boot of each member, also while no peer is up.

**Proposed fix, not tried.** Ask the ledger only once a peer of that generation has answered.

**Test.** `test_arbiters_2_sealed_segment_continues_after_a_restart_of_its_only_running_member`, expected to fail.
