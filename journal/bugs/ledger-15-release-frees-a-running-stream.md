# ledger-15: the release of an ended stream made a running one free

**Found by** an independent tester of the ledger (a model).

**How it showed.** After a restore, `ledger release` of an ended stream also released a running one of its segment.
4,000 tokens cost 0, and the worker earned 0.

**Cause.** The command released the whole segment, while the manual checks single receipts.

**Fix.** It releases only the given receipt, with the new operation `ReleaseReceipt`.

**Rejected options.** Waiting until all of a segment's streams have ended would lock the other wallets' credits for that
long.

**Test.** `test_release_frees_one_receipt_of_a_segment_and_the_refund_that_it_blocked`.

**Cost.** One command for each receipt, as the manual already said. It needs an upgraded ledger.
