# readers-3: a retry returned the previous call's answer if its router was farther from the ledger

Status: fixed

**Rule.** A keyless retry [gets a new answer, and the ledger refunds an earlier attempt](../retry-refunds.md). The test is
`test_each_retry_gets_a_new_stream` in `tests/unit/api/test_keyless_retries.py`. The rest of this file describes 0.4.0, in which a
retry joined a stream.

Found as readers-3 by the independent tester of the changes to readers and retries (a model).

## How it showed

Two consecutive identical calls reached two routers. The second had 80 ms of latency to the ledger, and was paused. The
retry returned the first call's answer.

## Cause

A router's estimate of the ledger's clock lags by its latency, so the second call seemed to begin before the first had
ended.

## Fix

Two calls count as overlapping only if they do so by 0.5 s.

## Failed attempts and rejected options

Adding each router's latency to its arrival times would be exact here, but in a ledger outage it would date a first
attempt after its own retry, which would then pay twice.

## Test

`test_retry_of_a_cancelled_stream_does_not_get_the_answer_that_ended_just_before_it` in
`tests/unit/api/test_repeated_requests.py`.

## Cost

[known-2](known-2-retry-after-a-stopped-twin.md) remains if the identical request began in the answer's last 0.5 s. A
router whose ledger responses need longer than that can still misorder two calls.

## What remains

The retry then returns the previous call's answer. An independent reviewer of the tests (a model) showed that with a
fake stream service and a lag of 0.7 s. No further fix was tried.

Expected to fail, in `tests/known_issues/test_billing_issues.py`:
`test_readers_3_retry_gets_its_own_answer_although_its_router_is_far_from_the_ledger`.
