# procedures-4: extra processes stayed after any `drain`

## Found
procedures-4, by an independent tester of the journal under operators' procedures (a model).

## How it showed
After one router was drained, another's extra process remained for `member_retention_seconds`.

## Cause
An extra process stays while a router is down, and a retired router counted as down.

## Fix
It no longer counts. The tombstones that it might need are on every process.

## Test
`tests/unit/router/test_retirement.py`: `test_retirement_does_not_wait_for_a_retired_router`.

## Cost
None.
