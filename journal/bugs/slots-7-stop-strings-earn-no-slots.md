# slots-7: answers that ended at a stop string earned their worker no slot

**Found by** an independent tester of a stream's life (a model).

**How it showed.** After 20 such answers, a worker with 8 slots still got 4, and further requests got 429.

**Cause.** A job counted as completed only if the worker had finished it. The routers find stop strings.

**Fix.** The leader's `StopJob` says whether the job wrote the end of a `stop` answer. Nothing else was tried.

**Test.** `test_answer_that_ends_at_a_stop_string_counts_as_completed_for_its_worker`.

**Cost.** One byte in that message.
