# open-11: concurrent identical SDK calls can share an answer

Status: fixed

**Rule.** A keyless retry [gets a new answer, and the ledger refunds an earlier attempt](../retry-refunds.md). The test is
`test_retry_gets_its_own_answer_if_an_identical_call_has_just_ended` in `tests/simulation/billing/test_retry_refunds.py`. The rest of this
file describes 0.4.0, in which a retry joined a stream.

Listed as open-11 by a review of the project's journal (a model).

## How it showed

In the simulator, two identical calls overlap, and the first loses its connection. Its retry returns the second's receipt.

## Cause

Both have the same derived key, which names the later stream.

## Fix

A retry leaves a stream that another non-streaming call is reading. [known-2](known-2-retry-after-a-stopped-twin.md) has the rule and
its cost.

## Test

`test_concurrent_identical_calls_get_separate_answers_if_one_is_retried` in `tests/simulation/billing/test_sdk_calls.py`.

## What remains

Once the other call has ended, the retry has the same bytes as that call's would have after a lost response. It gets that
answer, for free. A `background` stream never has a reader that would tell, and a streaming reader
[may be the call's own](seeds-2-streaming-retry-leaves-its-stream.md). [known-1](known-1-retry-of-a-refused-request.md)
says why such a retry is not refused.

Expected to fail: `test_open_11_retry_gets_its_own_answer_if_an_identical_call_has_just_ended`.
