# refusals-1: one request on which every generator fails quarantines correct workers

Status: open

**Found by** a reviewer of changed tests (a model).

**How it shows.** Three simulated workers answer each `assign` of one request with `failed`, and may send an early token
before that. Of the seeds 0 to 23, 15 quarantine two or all three workers, 2 quarantine one, and 7 quarantine none.
Those 7 are the runs in which the stream gets no token.

**Cause.** `record_progress` in `scheduling/trust/attempts.py` takes any new token as proof that all earlier reports of `failed`
were false, even if the token's writer then fails too. Unlike refusals of a prompt, agreeing failures do not outweigh a token.

**Possible fix.** A failure could count as disproved only after `_HARMLESS_TOKEN_COUNT` tokens or a complete answer, as
a report of harm does. That has not been tried.

**Test.** Expected to fail: `test_refusals_1_request_on_which_every_generator_fails_quarantines_no_worker` in
`tests/known_issues/test_worker_issues.py`, which requires that none of 12 seeds quarantines a worker.
`test_request_on_which_every_generator_fails_quarantines_no_worker` covers only workers that send no early token.
