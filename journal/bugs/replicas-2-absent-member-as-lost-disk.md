# replicas-2: a member that had missed a segment counted as a lost disk

## Found
replicas-2, by an independent tester of the changed journal (a model).

## How it showed
With one holder down, a restarted holder stopped serving when the third returned with an intact disk.

## Cause
The fix of durability-5 took every missing copy for a lost one.

## Fix
A process reports a loss only if it started on an empty disk or with a damaged catalog.

## Other attempts, and limits
An emptied disk that restarts again before it hears of the segment reports no loss. Since
[replicas-4](replicas-4-deletion-lost-with-old-disk.md), the ledger covers that.

## Test
`tests/simulation/journal/test_erasures.py`: `test_member_that_missed_a_whole_segment_is_no_lost_disk`.

## Cost
Not measured.
