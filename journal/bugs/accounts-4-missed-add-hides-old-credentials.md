# accounts-4: the list of old credentials omitted the workers of a router that missed `add`

**Found by** an independent tester of the ledger's fixes (a model).

**How it showed.** Such a worker was neither renewed nor listed, and exited at `retire`.

**Cause.** A router without the new secret still compared credentials with the old one.

**Fix.** A router that lacks the current signing secret lists all of its workers. Nothing else was tried.

**Test.** `test_worker_of_a_router_that_missed_add_counts_as_old`.

**Cost.** None.
