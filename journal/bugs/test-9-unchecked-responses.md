# test-9: the audit accepted any interrupted response, and any payment for a deleted one

Found as test-9 by a review of the project's tests (a model).

## How it showed

By reading the checker.

## Cause

Both checks used the journal's assignments, which these calls lack.

## Fix

They use the workers' records. An interrupted call must pass `needless_interruption`. A deleted response must be
settled, and must have paid its last worker for its own tokens.

## Test

`test_interrupted_response_beside_an_idle_worker_is_a_violation` and `test_payment_for_a_deleted_response_is_checked` in
`tests/audit/test_checkers.py`.

## Cost

None.
