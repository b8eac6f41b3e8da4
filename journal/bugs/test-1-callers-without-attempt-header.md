# test-1: two tests lost their callers without `Nobleflow-Attempt`

Found as test-1 by a review of the project's tests (a model).

## How it showed

Commit dc8cd4c kept only callers with that header, which hid known-5.

## Cause

The tests had been changed instead of the system.

## Fix

The fix of [known-5](known-5-close-before-receipt.md) restored both old forms. They were compared with the parent of dc8cd4c.

## Test

The two tests that call `close_before_receipt` in `tests/simulation/billing/test_undelivered_answers.py`, and
`test_reservation_and_key_are_released_whenever_a_caller_closes_before_its_receipt` in `tests/integration/test_caller_outcomes.py`.

## Cost

None.
