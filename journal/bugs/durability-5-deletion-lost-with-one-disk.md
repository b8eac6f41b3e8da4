# durability-5: one empty disk undid a confirmed deletion

## Found
durability-5, by an independent tester of durability (a model).

## How it showed
A and B confirmed a deletion while C was down. B crashed, A got an empty disk, and C returned. A and C served the
response.

## Cause
A holder served and supplied its items without having heard from a holder that had the deletion.

## Fix
A holder that was absent asks the others. If one has lost its copy, both wait for the third ([design and
limits](../erasure-recovery.md)). `status` calls the segment unavailable meanwhile, so `drain` of B fails.

That left the cases in which no holder sees a loss. The fix of [replicas-4](replicas-4-deletion-lost-with-old-disk.md) covers them.

## Test
`tests/simulation/journal/test_erasures.py`: `test_holders_wait_for_the_only_disk_that_may_have_a_deletion`.

## Cost
In that state all ended streams of the segment get 503, until B returns or an operator runs `segment force-close`.
