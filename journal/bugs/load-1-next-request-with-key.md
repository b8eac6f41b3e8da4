# load-1: the request after a close got 402 if it had its own key or `background`

Found as load-1 by the independent tester of a recorded load under faults (a model).

## How it showed

A Chat stream that had reserved the balance was closed. The next request got 402 after 0.02 s, instead of waiting for
those credits.

## Cause

The wait depended on whether the next request would itself be cancelled by a close.

## Fix

Every OpenAI request may wait. One that may be a repeat first has its key looked up, so that it reaches its stream
before that is cancelled.

## Test

`test_any_openai_request_waits_for_the_credits_of_a_closed_one` in `tests/simulation/billing/test_cancellations.py`.

## Cost

If the wallet's credits really are in use, these requests get their 402 up to 2.75 s later.
