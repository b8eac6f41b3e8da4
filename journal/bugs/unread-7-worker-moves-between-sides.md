# unread-7: a worker with streams on both sides of a partition lost them all

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** Two of five routers were cut off for 32 s. A healthy worker reconnected 20 times, its streams stalled
repeatedly, and both sides replaced it.

**Cause.** Each side moved the worker for the job whose leader it could not reach.

**Fix.** A process does not move a worker a second time for a job that is cut off, if another of its jobs can advance
there.

**Failed attempts and rejected options.** Never moving such a worker would cost a job whenever only some links are cut.
That was rejected without a trial.

**Test.** `test_worker_with_streams_on_both_sides_of_a_partition_stays_on_one`. Without the fix, the worker keeps no
stream.

**Cost.** The other side's streams are handed off, even if some third router could have served all of them.
