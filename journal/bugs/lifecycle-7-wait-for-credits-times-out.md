# lifecycle-7: the wait for credits turned a 429 into a 503

Found as lifecycle-7 by an independent tester of a stream's life (a model).

## How it showed

A request without `max_tokens` to a full fleet got 503 "not accepted in 4.0 s".

## Cause

It waited 2.75 s for credits, and then 2 s for a slot.

## Fix

A request that has waited for credits stops waiting for a slot 0.4 s before its timeout, and gets 429.

## Test

`test_request_that_waits_for_credits_and_then_for_a_slot_gets_429` in `tests/simulation/billing/test_cancellations.py`.

## Cost

None.
