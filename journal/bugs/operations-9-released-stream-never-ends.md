# operations-9: a released stream got 503 for ever

## Found
operations-9, by an independent tester of the operators' tools (a model).

## How it showed
After a `force-close` without a copy, the stream and its idempotency key got 503 on a healthy cluster.

## Cause
Only the ledger was told.

## Fix
After the ledger's release, all live processes store a tombstone, so reads get 410.

## Other attempts, and limits
No tombstone is written while a running member has a log on a disk that cannot write, because that would delete its
charged answers.

## Test
`tests/unit/router/test_force_close.py`: `test_released_segment_gets_a_tombstone`, and the integration test of
operations-1.

## Cost
A member that returns after the release loses its copy.
