# journal-16: a returning router never became ready

## Found
journal-16, by an independent tester of the journal (a model).

## How it showed
It returned with the log of an expired segment, whose other members had been drained. `/readyz` failed with `recovery`.

## Cause
As journal-3: the tombstone left with the drained routers.

## Fix
Processes get tombstones whether or not they shared a segment, and `drain` waits for their copies.

## Other attempts, and limits
We had recorded this case as fixed by exact ranges. The test of that time kept another segment open, whose messages
carried the tombstones.

## Test
`tests/simulation/journal/test_tombstones.py`: `test_processes_that_never_held_a_segment_end_a_stale_copy`.

## Cost
That of journal-3.
