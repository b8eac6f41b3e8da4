# links-1: the audit before a replacement missed a zeroed page

Status: fixed

**Found by** an independent tester of the ledger's nodes (a model).

**How it showed.** A page of `wallets` was zeroed on the primary's disk while it was in `shared_buffers`. The manual's
`ledger audit` exited with 0 before each replacement of a standby, and 85 wallets then got 404, in 2 of 2 runs.

**Cause.** The audit reads the cache and only some tables, while a clone copies the files.

**Fix.** A clone refuses such a page, within the limits of [pages-1](pages-1-zeroed-page-is-cloned.md). The manual no longer
presents the audit as a guard before a replacement.

**Test.** `test_backup_with_a_zeroed_page_that_held_rows_is_refused`, in which the page is still cached.

**Cost.** That of pages-1.
