# resignations-2: a graceful stop waited for a vacancy that no leader would fill

**Found by** an independent tester of the fixes to graceful exits (a model).

**How it showed.** One process of another router could not write. A healthy router exited with 1 after 30 s.

**Cause.** Since the fix of [exits-1](exits-1-concurrent-resignations.md), a drain waits for a vacancy. It counted a
router with any healthy process as a candidate, and the leaders did not.

**Fix.** Both use the same rule. Nothing else was tried.

**Test.** `test_drain_does_not_wait_for_a_vacancy_that_only_a_router_with_a_failing_disk_could_fill`.

**Cost.** None.
