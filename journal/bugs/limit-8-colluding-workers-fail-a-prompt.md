# limit-8: four colluding workers end a valid stream

Status: open

**Found by** a review of the documented limits (a model).

**How it showed.** In the simulator, six new workers that look best call a prompt invalid. The stream ends as `invalid_prompt` beside a correct, idle worker. Four reports of a crash also limit the wallet for 15 minutes.

**Cause.** Any four workers in a row decided, and a worker can make itself the first choice.

**Fix.** After two refusals or reports of harm, the search asks workers first whose last answer had text, as it does after two empty answers. So new worker ids no longer suffice while such a worker is free.

**What remains.** Each colluding worker needs to complete only one answer. No number of confirmations is right for both sides: an invalid prompt, which costs nothing, reaches that many
workers, and a harmful one crashes as many (handoffs-3, edge-1). A confirmation by a machine of the operator would decide it, but a cluster need not have one.

**Test.** `test_new_workers_cannot_fail_a_prompt_beside_a_proven_one` in `tests/simulation/scheduling/test_shared_limits.py`. Expected to fail:
`test_limit_8_workers_that_have_completed_an_answer_cannot_fail_a_valid_prompt` in `tests/known_issues/test_worker_issues.py`.

**Cost.** An invalid prompt takes one more round of the search if no such worker is free.
