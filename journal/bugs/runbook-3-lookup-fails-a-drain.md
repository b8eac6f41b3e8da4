# runbook-3: a completed drain exited with 1 if a name lookup was in flight

**Found by** an independent tester of the upgrade and the runbook (a model).

**How it showed.** With a removed host name in `seeds`, 1 of 16 to 3 of 14 exits failed, depending on the resolver. The
shipped unit restarts a router that fails.

**Cause.** uvloop completes pending lookups while it closes. Their callbacks raise `Event loop is closed`, which the
handler of defects took for a failure of the core.

**Fix.** That handler stops no process whose loop is closed, as was already so for threads. Nothing else was tried.

**Test.** `test_name_lookup_that_ends_while_the_loop_closes_is_no_defect`.

**Cost.** None.
