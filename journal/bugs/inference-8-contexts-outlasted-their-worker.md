# inference-8: contexts outlasted their worker

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** After SIGKILL or SIGTERM and a restart, deleted prompts stayed in slots 2 to 5 of a volunteer's server.

**Cause.** A new worker took all slots for empty. An exiting one cancelled its generator 0.1 s after queueing the erasures.

**Fix.** The worker overwrites every slot at its start, and waits up to 30 s for the erasures at its exit.

**Test.** `test_start_erases_the_contexts_of_an_earlier_run`, `test_exit_waits_for_the_erasure_of_contexts`.

**Cost.** One token for each slot, at the start and at the exit.
