# storage-6: a DELETE that got 503 on full disks could not be completed after a restart

## Found
storage-6, by an independent tester of storage faults (a model).

## How it showed
All three disks were full, a DELETE got 503, and all routers restarted. GET and each repeated DELETE then got 503, and `status`
counted three missing copies.

## Cause
The fix of [operations-11](operations-11-full-disk-keeps-text.md) overwrote the item although no catalog had its deletion. After
the restart it counted as corrupt on every holder, and a deletion needs a readable copy.

## Fix
A holder overwrites a deleted item before its own catalog is durable only if another holder has reported the deletion as durable.

## Other attempts, and limits
By reading, the 503 remains until the segment expires if two disks are full, both routers restart, and the third loses its disk.
Requiring two reports would prevent that, but could keep a confirmed deletion's text on a full disk while a holder is down.

## Test
`tests/simulation/journal/test_erasures.py`: `test_deletion_that_no_disk_has_stored_leaves_the_item_intact`.

## Cost
The text stays on the disks while none can store the deletion. The DELETE gets 503 meanwhile.

The remaining 503 breaks no promise: the owner asked for the deletion, it was never confirmed, and nothing is served.
