# replicas-5: `status` reported degraded segments without a fault

## Found
replicas-5, by an independent tester of the changed journal (a model).

## How it showed
With segments of 2 s, 29 of 738 samples were unhealthy.

## Cause
The fix of journal-1 counted every unwritten archive as incomplete, and each close leaves one for a moment.

## Fix
It is incomplete only if its write is slow or the disk is unhealthy.

## Test
`tests/simulation/journal/test_erasures.py`: `test_archive_counts_as_incomplete_only_once_its_write_stalls`.

## Cost
A copy can count for up to `journal_slow_write_seconds` before it is durable.
