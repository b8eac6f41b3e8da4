# refusals-1: one request on which every generator fails quarantines correct workers

Status: fixed

**Found by** a reviewer of changed tests (a model).

**How it shows.** Three simulated workers answer each `assign` of one request with `failed`, and may send an early token
before that. Of the seeds 0 to 23, 15 quarantine two or all three workers, 2 quarantine one, and 7 quarantine none.
Those 7 are the runs in which the stream gets no token.

**Cause.** `record_progress` in `scheduling/trust/attempts.py` took any new token as proof that all earlier reports of `failed`
were false, even if the token's writer then failed too.

**Fix.** A failure counts as disproved once the answer has 64 more tokens, as a report of harm does. Fewer suffice if the answer ends while its last worker is healthy.
The stream is checked periodically until then, because a stream that only receives tokens is otherwise not looked at before its end.

**Cost.** A worker whose generator is really broken is quarantined up to 64 tokens later, which is 1.4 s at 45 tokens/s. Meanwhile each job that it gets costs that stream one more attempt.

**What remains.** A request that fails on some workers and ends well on another still quarantines the former. A router cannot tell that from broken workers.

**Tests.** `test_request_on_which_every_generator_fails_quarantines_no_worker`, whose workers may now write early tokens, and
`test_failed_generator_is_quarantined_after_64_tokens_or_a_shorter_answer`, in `tests/simulation/scheduling/test_invalid_output.py`.
