# money-1: clones and backups copied a page with a damaged header

Status: fixed

**Found by** an independent tester of the ledger (a model).

**How it showed.** The first 4 KiB of a page of `wallets` on the primary became garbage or zeros. Both standbys were
replaced in turn, and the page's wallets then got 503 on all three nodes. The manual's backup exited with 0.

**Cause.** `basebackup.c` verifies no checksum if a page's `pd_upper` is 0 or its LSN is not before the backup's start.

**Fix.** `ledger/node/page_headers.py` finds pages that appear new but are not all zeros, and pages with an LSN after the
backup's end. A read during a write can give such a header too, so the backup is repeated. A page that is invalid twice
fails the clone, and the primary switches over. [The manual's backup](money-2-failed-backup-causes-no-switchover.md) uses
the same code. 72 backups of healthy servers under write load, on PostgreSQL 15 and 18, needed no repeat.

**Rejected options.** Refusing at the first invalid header could demote a healthy primary. `pg_checksums` needs a clean
shutdown.

**Test.** `tests/unit/ledger/test_page_headers.py`, and the case `clone_of_a_zeroed_header` of
`test_primary_with_a_damaged_page_switches_over` on real nodes.

**Cost.** A clone reads its files once more, at about 1 s per GB from the page cache, and has a manifest. Damage is reported
after two base backups. If the only database has such a page, as after a restore of an earlier damaged backup, it gets no
standby and so commits nothing, as with a wrong checksum.

**What remains.** [pages-1](pages-1-zeroed-page-is-cloned.md). A damaged LSN between the backup's start and end passes too.
