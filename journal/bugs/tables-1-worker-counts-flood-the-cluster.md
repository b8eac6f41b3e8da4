# tables-1: the counts of established workers flooded all processes

Status: fixed

**Found by** reading the code of [the shared tables](../shared-limits.md) (by a model), and measured in the simulator.

**How it showed.** With 12 processes and 3,000 workers that had earned their standbys, each process merged 6.5 entries for each worker every 30 s, which took 80 ms of CPU time.

**Cause.** A worker stays in the table once it was published. The periodic repair sent its latest counts, which were news to every process.

**Fix.** Counts are news only if the worker uses its starting allowance before or after the merge. That leaves the repair itself: 1.0 entry and 22 ms (one run each). By proportion, 30,000 workers cost 0.7% of a core instead of 2.7%.

**Rejected.** Removing the entry would end the repair too, but a process that lost the last message would then keep the debt.

**Test.** `test_counts_of_a_worker_that_has_earned_its_standbys_do_not_flood_the_cluster`.

**Cost.** Other processes have older counts of an established worker, so one that moves can start with fewer earned slots and standbys.
