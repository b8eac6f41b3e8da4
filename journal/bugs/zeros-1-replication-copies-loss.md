# zeros-1: replication copies the loss of a zeroed page to both standbys

Status: fixed

**Found by** an independent tester of the fixes to damaged pages (a model).

**How it showed.** A page of `revocations` was zeroed on the primary's disk, and left its cache. One more `key revoke` reused it. Both
standbys lost the earlier row, and after a failover a new router accepted the revoked key, in 3 of 3 runs. A `VACUUM` truncated such a
page on all three, and the backup exited with 0.

**Cause.** PostgreSQL takes the page for new ([pages-1](pages-1-zeroed-page-is-cloned.md)). It logs the insertion with `INIT_PAGE`, whose replay clears the
standby's page.

**Fix.** [Every row has two copies](../ledger-mirror.md). Replication still copies the loss of one, but each statement compares both, and the
repair is replicated too. `vacuum_truncate=off` would have stopped only the second case.

**Test.** In `tests/integration/ledger/test_damaged_pages.py`: `test_promoted_standby_that_replayed_the_loss_has_the_revocation` and
`test_periodic_comparison_repairs_a_page_that_a_vacuum_truncated`.

**Cost.** That of [the mirror](../ledger-mirror.md#cost).
