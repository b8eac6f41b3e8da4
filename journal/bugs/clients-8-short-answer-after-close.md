# clients-8: a request after a close was cut instead of waiting for the credits

## Found by

clients-8, independent tester of the clients (a model).

## How it showed

A wallet of 110 credits closed an answer that held 100. The next request, without `max_tokens`, ended after 10 tokens
with `length`.

## Cause

Only a refusal started the wait for a cancellation's credits. A request without `max_tokens` is not refused while one
credit is free; the ledger reserves what there is.

## Fix

Such an OpenAI request first asks for its whole limit. A refusal leads to the wallet's precheck, which now also waits
while open reservations would lower the limit. Only after that wait may the reservation be partial.

## Other attempts and options

Reading the wallet before every request would add a ledger call to the common case.

## Test

`tests/simulation/billing/test_sdk_calls.py`: `test_request_after_a_close_is_not_shortened_by_the_closed_request`.

## Cost

A wallet with less than the default limit pays one refused reservation if it has had no refusal for 30 s. If its other
answers really run, its request starts 2.75 s later.
