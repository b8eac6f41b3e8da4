# lifecycle-1: a replaced credential's tokens were paid if the worker continued with its new one

**Found by** an independent tester of streams (a model).

**How it showed.** A preempted stream went back to the same worker after a reissue. It earned 260 credits, of which the
replaced credential had written 200.

**Cause.** The ledger checked only the last epoch's credential, while the amount summed all epochs of that worker.

**Fix.** The amount counts only the epochs of the last epoch's credential. A worker has two credentials only through a
reissue, so the other one was replaced.

**Rejected options.** Sending every epoch to the ledger would give the same amount.

**Test.** `test_epochs_of_a_replaced_credential_are_not_paid`.

**Cost.** None.
