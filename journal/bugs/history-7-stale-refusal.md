# history-7: a refusal that no retry used up misled the next identical call

Found as history-7 by the independent tester of a recorded load (a model).

## How it showed

A call was refused, and its retry met a dead router. An identical call within 15 s then got the first one's answer, or
paid twice.

## Cause

The fix of [known-1](known-1-retry-of-a-refused-request.md) counted refusals for each attempt's index, and each retry
used one up. Any attempt that was lost, or never sent, left the count wrong.

## Fix

The count is gone. For each derived key, routers keep the arrival of the last refused first attempt, and nothing uses it
up. A retry leaves the key's stream only if that has ended and its request arrived before the refused one. A call's own
stream never did, whatever became of its attempts, so a 429 and a 503 need no distinction.

An answer that was completed after the refusal is kept too, because the retry may be that of its own call.

## Failed attempts and rejected options

Three patches of the counts came first: [history-1](history-1-retry-after-503-is-charged-twice.md), history-2 and
history-4. Testers then found four more cases within 15 minutes, which showed that the design was wrong. The time in the
stream's END record cannot replace the completion's: it is deliberately late by the ledger's latency, and a sampling
loop's next call arrives sooner.

## Test

`test_refusal_that_was_not_retried_does_not_affect_the_next_call` in `tests/unit/api/test_repeated_requests.py`.

## Cost

Less than before: only a first attempt's refusal is sent.
