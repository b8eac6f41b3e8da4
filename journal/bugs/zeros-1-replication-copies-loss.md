# zeros-1: replication copies the loss of a zeroed page to both standbys

Status: open

**Found by** an independent tester of the fixes to damaged pages (a model).

**How it showed.** A page of `revocations` was zeroed on the primary's disk, and left its cache. One more `key revoke` reused it. Both
standbys lost the earlier row, and after a failover a new router accepted the revoked key, in 3 of 3 runs. A `VACUUM` truncated such a
page on all three, and the backup exited with 0.

**Cause.** PostgreSQL takes the page for new ([pages-1](pages-1-zeroed-page-is-cloned.md)). It logs the insertion with `INIT_PAGE`, whose replay clears the
standby's page.

**Fix.** None. pages-1's check runs only in clones and backups, and PostgreSQL has no setting that makes this an error. A file system with
checksums reports the damage instead of returning zeros. `vacuum_truncate=off` might stop the second case, and was not tried.

**Test.** `test_zeros_1_loss_of_a_zeroed_page_is_not_copied_after_a_vacuum`, expected to fail. It covers the backup, not the standbys.

**Cost.** None.
