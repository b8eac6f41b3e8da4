# restores-3: a worker that was convicted after the backup served again

Status: fixed

**Found by** an independent test of the operators' procedures (run by a model).

**How it showed.** After a restore, the worker connected without a pardon, and its garbage was charged and paid. That took a backup from its first suspension, or a router with an empty disk.

**Cause.** Only the routers knew the conviction. The restored ledger ended the earlier suspension with a number from the date, which outranked it. And a new router asked only the ledger.

**Fix.** The expiry of a suspension gets the next number, and ends only the suspension with the preceding one. A pardon still ends all earlier ones, and skips a number so that it never looks like an expiry.
Routers of 0.6.0 obey the highest number, which agrees unless a restore has lost a change. From cluster version 3 on, routers also exchange these entries, as they do renewals.

**Options.** Giving the ledger the entries that it lacks needs a new operation, and cannot restore the conviction's samples. Telling the operator to revoke such workers would only withdraw the promise.

**Test.** `test_expiry_of_a_suspension_does_not_end_one_that_a_restore_has_lost` and `test_new_router_learns_a_suspension_that_the_restored_ledger_lacks`. Both first cases pass on real processes.

**Cost.** A process that hears of a suspension from a peer before the ledger pulls a page of that peer's list. That was not measured.
