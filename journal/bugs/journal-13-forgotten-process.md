# journal-13: a forgotten process was never restored

## Found
journal-13, by an independent tester of the journal (a model).

## How it showed
A router returned after `member_retention_seconds` with an empty disk and fewer processes. Segments that waited for its
other processes got 503.

## Cause
It restored only the processes that the gossip still listed.

## Fix
A member of a leaderless segment announces each forgotten member whose router runs, and that router starts it.

## Test
`tests/unit/router/test_retirement.py`: `test_forgotten_process_is_restored_for_a_segment_that_waits_for_it`.

## Cost
One announcement every 2 s while a member is missing.
