# pauses-2: a retry got 402 for its own first attempt's reservation

Status: fixed

**Rule.** A keyless retry [gets a new answer, and the ledger refunds an earlier attempt](../retry-refunds.md). If only open
reservations block the retry, it gets 429 with `Retry-After: 8` instead of 402, and the SDK's next retry succeeds. The test is
`test_retry_that_its_half_open_attempt_blocks_succeeds_after_the_retry_after_time` in `tests/simulation/billing/test_retry_refunds.py`.
The rest of this file describes 0.4.0, in which a retry joined a stream.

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
