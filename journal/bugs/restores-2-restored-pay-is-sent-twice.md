# restores-2: the steps of a restore paid restored pay twice

Status: fixed

**Found by** an independent test of the operators' procedures (run by a model).

**How it showed.** A backup had a conviction. The worker was then pardoned, and got its 1,000 restored credits. After the manual's steps, the ledger owed them again.

**Cause.** The steps repeated payouts before pardons, but a pardon now moves money. `--already-sent` takes at most the balance, which was still 0, and its result is final.

**Fix.** Pardons are repeated in step 3, in their order among the transfers. Recording the remainder of a sent payout as a debt would make the order irrelevant, but that remainder is normally
pay that the restore has lost, which the worker must keep.

**Test.** `test_steps_of_a_restore_do_not_pay_restored_pay_twice` runs both operations on a real ledger in the order in which the manual names them.

**Cost.** None.
