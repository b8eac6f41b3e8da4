# minority-1: a minority sent away the idle workers that its own streams needed

Status: open

**Found by** an independent tester of the fixes to partitions and retries (a model).

**How it showed.** Two of five routers had a stream's quorum. Its worker was killed 15 s into the partition, and it
ended as `no_replacement`. Two halves without the ledger also exchanged their workers.

**Cause.** The fix of pools-4 ignored open streams, and counted half of the routers as a minority.

**Fix.** Workers are moved only from fewer than half of the routers, and only once those have no open stream. Nothing
else was tried.

**Test.** `test_minority_without_the_ledger_keeps_its_idle_workers_while_it_has_an_open_stream`.

**Cost.** Until then, the majority lacks those workers. Neither side can know which will need them.

**What remains.** A handoff on the majority's side ends as `no_replacement` although the minority has an idle worker.
The minority also passes `/readyz` while it refuses every new request, because it cannot tell the partition from an
outage of the ledger, in which readers must still be routed. An independent reviewer of the tests (a model) showed the
first in the simulator, and the second on real processes. No further fix was tried.

Expected to fail, in `tests/known_issues/test_partition_issues.py`:
`test_minority_1_stream_of_the_majority_gets_an_idle_worker_of_the_minority` and
`test_minority_1_minority_without_the_ledger_is_not_ready`.
