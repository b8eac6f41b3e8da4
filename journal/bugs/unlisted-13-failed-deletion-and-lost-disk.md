# unlisted-13: a failed deletion on two full disks gave 503 until the segment expired

Status: open

## Found
By reading the fix of [storage-6](storage-6-failed-deletion-damages-item.md), and reproduced in the simulator.

## How it showed
Two disks were full, and a DELETE got 503. The third router was lost, and the other two restarted. Reads then got 503, and so would each repeated DELETE.

## Cause
Both full disks overwrote the item on the third's report. After their restart it counted as corrupt, and no disk had the deletion.

## Fix
Partly fixed. A holder with an unhealthy disk records in the ledger each reported deletion that it has not stored itself. After its restart, it learns the deletion from there.

## Other attempts, and limits
The 503 remains if the ledger is also unreachable from the deletion until both restarts. Overwriting only after two reports or the ledger's answer would prevent that.
It was not built, because a confirmed deletion's text would then stay on a full disk while a holder and the ledger are down.

## Test
`tests/simulation/journal/test_deletions_in_the_ledger.py`: `test_failed_deletion_on_two_full_disks_completes_after_the_loss_of_the_third`.
The remaining case is `test_unlisted_13_failed_deletion_on_two_full_disks_completes_after_an_outage_of_the_ledger`, expected to fail.

## Cost
One more ledger operation for each deletion and each holder with an unhealthy disk.
