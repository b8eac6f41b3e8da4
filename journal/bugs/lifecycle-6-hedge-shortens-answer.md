# lifecycle-6: with the transport, the request after a close was still cut short

Found as lifecycle-6 by an independent tester of a stream's life (a model), and as connectors-6 by an independent tester
of the clients (a model).

## How it showed

A wallet of 110 credits stopped a call that held 100. Its next answer ended as `length` after 10 tokens.

## Cause

The transport hedged while its first attempt waited for the credits. A hedge may be a repeat, so it did not wait, and
reserved the part that was free.

## Fix

That of [load-1](load-1-next-request-with-key.md): no OpenAI request gets a partial reservation before it has waited.

## Test

`test_hedge_of_a_request_that_waits_for_credits_reserves_no_part_of_them` in `tests/simulation/billing/test_cancellations.py`.

## Cost

That of load-1.
