# arbiters-5: a recovered member stays unconfirmed, and cannot seal

Status: open

**Found by** an independent test of the fixes of 0.7.0, on real processes (run by a model).

**How it shows.** A router restarted three times while it reached only the ledger. Much later its drain exited with 1, and two running members waited.

**Cause.** By reading, a boot that has adopted its term ignores a higher incarnation in the ledger's answer.

**Proposed fix, not tried.** Act on that answer after the term is adopted too.

**Test.** `test_arbiters_5_member_is_confirmed_after_its_isolated_boots`, expected to fail.
