# pauses-2: a retry got 402 for its own first attempt's reservation

Status: open

**Found by** an independent tester of the fixes to retries, pauses and workers (a model).

**How it showed.** A call repeated a recent one, its connection became half-open, and the balance covered only one more
answer.

**Cause.** The fix of [known-2](known-2-retry-after-a-stopped-twin.md) took the half-open attempt for the earlier call,
although that had completed.

**Fix.** That of [pauses-1](pauses-1-two-calls-pay-for-three-answers.md).

**Test.** `test_retry_beside_its_own_half_open_attempt_pays_once`, which now counts the streams.

**Cost.** None.

**What remains.** Routers learn only of a non-streaming call's completion, so after a refused or closed one the retry
still starts a second stream. Expected to fail:
`test_pauses_2_retry_after_a_closed_identical_call_joins_its_own_half_open_attempt`.

A tester (a model) noted that routers could record refusals and closes too. That was not tried for this case.
