# test-6: a new worker had 30 s more to connect, and a repair 120 s more

Found as test-6 by a review of the project's tests (a model).

## How it showed

By reading commit cc0dccd.

## Cause

The scenarios shared the machine with all other tests. See [test-4](test-4-slack-in-stall-limits.md).

## Fix

During a flood, a new worker must get its `welcome` within 3 s. The old scenario checked that after sleeps of 3 s in all.
`only_copy_is_briefly_unreadable` reads its answers 10 s after the restart again.

## Test

The scenarios `floods.*` and `progress.only_copy_is_briefly_unreadable`. The slowest of over 40 joins took
0.52 s, and the repair passed 3 of 3 runs.

## Cost

None.
