# accounts-3: drained routers kept voting for the old secrets

**Found by** an independent tester of the ledger's fixes (a model).

**How it showed.** Five routers were drained to three. One of those later missed a rotation, stayed ready and accepted
the retired key.

**Cause.** The versions of departed routers stayed in the majority's denominator.

**Fix.** A departed router's versions are kept only if they are newer than the process's own.

**Rejected options.** Dropping those too would bring a retired secret back in a partition.

**Test.** `test_departed_routers_do_not_vote_for_the_old_secret`.

**Cost.** None.
