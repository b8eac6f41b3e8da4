# routes-2: the first concurrent resumes across a cut link sometimes get 503

**Found by** an independent tester of the fixes to forwarding and partitions (a model).

**How it showed.** 3 and 6 of 12 resumes failed in two of five runs, both on busy cores. A retry succeeded.

**Cause.** By reading, `skip_renewal` skips their searches until the timeout of 1.3 s expires. That is not confirmed.

**Fix.** None was tried.

**Test.** None: it has not been reproduced in the simulator.

**Cost.** None.
