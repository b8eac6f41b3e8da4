# minority-1: a minority sent away the idle workers that its own streams needed

Status: fixed from cluster version 3 on, for workers of 0.7.0

**Found by** an independent tester of the fixes to partitions and retries (a model).

**How it showed.** Two of five routers had a stream's quorum. Its worker was killed 15 s into the partition, and it
ended as `no_replacement`. Two halves without the ledger also exchanged their workers.

**Cause.** The fix of pools-4 ignored open streams, and counted half of the routers as a minority.

**Fix.** Workers are moved only from fewer than half of the routers, and only once those have no open stream. Nothing
else was tried.

**Test.** `test_minority_without_the_ledger_keeps_its_idle_workers_while_it_has_an_open_stream`.

**Cost.** Until then, the majority lacks those workers. Neither side can know which will need them.

**What remained.** A handoff on the majority's side ended as `no_replacement` although the minority had an idle worker, and the minority passed `/readyz`. An independent reviewer of the tests (a model) showed both.

**Second fix.** Idle workers ask the other side whether it needs them. [Design and measurements](../workers-across-partitions.md). Routers that reach neither the ledger nor most routers fail `/readyz`.
HAProxy sends a receipt that has got a 503 to all live routers, so the minority's streams can still be resumed.

**Tests.** `tests/simulation/scheduling/test_workers_across_partitions.py`, `tests/integration/test_partitioned_workers.py`, and `test_haproxy_sends_a_refused_resume_to_routers_that_are_not_ready`.

**Cost.** A resume through HAProxy needs several attempts to reach the minority. If half of the routers and the ledger are down, the others are not ready.
