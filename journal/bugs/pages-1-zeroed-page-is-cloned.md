# pages-1: a page of the primary that is zeroed entirely loses its rows on every node

Status: fixed

**Found by** a developer (a model), with the script of [money-1](money-1-clone-copies-damaged-header.md) after its fix.

**How it showed.** All 8 KiB of a page of `wallets` on the primary became zeros, and both standbys were replaced in turn.
A wallet of that page then got 404, in 1 of 1 runs.

**Cause.** PostgreSQL extends a file with zeroed pages, and so accepts one anywhere as empty (`bufpage.c`). Neither a
query nor a clone reports it.

**Fix, for clones and backups.** A page of zeros is damaged if a leaf of the table's primary key refers to it, and that
leaf's LSN is before the backup's start. The row was then written before the backup's checkpoint. Only a later truncation
explains the zeros otherwise, so a table with a truncation in the backup's WAL is skipped. Pages from an extension have no
index entries. As in [money-1](money-1-clone-copies-damaged-header.md), the page must appear in two backups, and the primary
then switches over. If the catalog query or `pg_waldump` fails, the backup is accepted with a message.

None of 89 backups of healthy servers, on PostgreSQL 15 and 18, showed a lost page. They ran under bulk loads, vacuum
truncations, rewrites and 9 crashes; 78 had pages of zeros, and 39 needed the truncation rule.

**Rejected options.** Refusing every zeroed page would refuse healthy clones. The visibility map covers only pages that are
unchanged since a vacuum. A comparison with another copy must allow for its lag, and a replaced machine has none.

**Fix, for answers.** That check left the primary's own queries wrong, and missed a page that new rows had reused
([zeros-1](zeros-1-replication-copies-loss.md)). Now [every row has two copies](../ledger-mirror.md), which each statement compares. The
clone's check stays, because it also covers the catalogs, and a page that is still intact in the primary's cache.

**Test.** `test_zeroed_page_omits_no_wallets` and the sampled sweep in `tests/integration/ledger/test_damaged_pages.py`; for clones,
`test_zeroed_pages.py`.

**Cost.** That of [the mirror](../ledger-mirror.md#cost). A clone reads its files once more, and the primary key of each table that has a page of zeros. If every copy has
lost the page, clones fail until `ledger audit` repairs it.

An independent tester (a model) measured 1.1 s of CPU for each GiB, and 1.4 s more for tables with zeroed pages. The clone receives no WAL
meanwhile. By extrapolation that is 16 minutes for a week of the peak's receipts, which may need a larger `wal_keep_size`.
