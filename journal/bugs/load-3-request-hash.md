# load-3: the request's hash depended on the order of `metadata`, and omitted `store`

Found as load-3 by the independent tester of a recorded load (a model).

## How it showed

A repeat with equal `metadata` in another order got 409. One that differed in `store: false` got the response whose
prompt is stored.

## Cause

The hash covered the encoded attributes, which keep the JSON object's order. `keeps_prompt` was set after the hash.

## Fix

The hash covers `metadata` in sorted order, and `store: false`. The response still repeats `metadata` in the client's
order.

## Test

`test_key_is_bound_to_the_values_of_a_request` in `tests/unit/api/test_repeated_requests.py`.

## Cost

A repeat across the upgrade gets 409 if it has `store: false` or unsorted `metadata`.
