# test-4: every stall limit of the scenarios had 5 s of slack

Found as test-4 by a review of the project's tests (a model).

## How it showed

Since commit cc0dccd, CI accepted a stall of 5.54 s during a flood instead of 0.54 s, and 10 s after a fault instead of 5 s.

## Cause

The scenarios shared the machine with all other tests.

## Fix

`--slack-seconds` is removed. The scenarios with a stall limit have the marker `real_time`. `make test` and CI run them
after all other tests, with four cores for each.

## Test

`tests/audit/test_scenarios.py`.

## Cost

`make test` has a second step.
