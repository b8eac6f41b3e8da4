# known-11: a worker whose renewal was refused once ignored every later renewal

**Found by** an independent tester of the known issues (a model).

**How it showed.** The worker reached a router whose secrets lagged, went back to its old credential, and exited at
`retire` although its file was valid.

**Cause.** The discarded renewal still counted as the file's known content, so saving it again changed nothing.

**Fix.** Saving a renewal always makes it the current credential. Nothing else was tried.

**Test.** `test_renewal_that_one_router_refused_is_used_when_it_arrives_again`.

**Cost.** None. Volunteers need the new release.
