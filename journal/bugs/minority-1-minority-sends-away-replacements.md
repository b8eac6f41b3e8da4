# minority-1: a minority sent away the idle workers that its own streams needed

**Found by** an independent tester of the fixes to partitions and retries (a model).

**How it showed.** Two of five routers had a stream's quorum. Its worker was killed 15 s into the partition, and it
ended as `no_replacement`. Two halves without the ledger also exchanged their workers.

**Cause.** The fix of pools-4 ignored open streams, and counted half of the routers as a minority.

**Fix.** Workers are moved only from fewer than half of the routers, and only once those have no open stream. Nothing
else was tried.

**Test.** `test_minority_without_the_ledger_keeps_its_idle_workers_while_it_has_an_open_stream`.

**Cost.** Until then, the majority lacks those workers. Neither side can know which will need them.
