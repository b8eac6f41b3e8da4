# ci-1: an audit beside another service's retention reported false violations

Status: fixed

Found by CI, in one run of `test_old_receipts_are_exported_then_deleted_and_the_audit_still_balances[postgres-log]`.

## How it showed

One service audited while a second one exported and deleted an expired partition. The audit reported
`wallet_id=bob: balance differs by -6000` and `worker_id=worker: earned differs by +2400`: exactly the deleted receipts.
No balance was wrong, and the next audit was clean.

## Cause

The audit reads one state of the pages through an undo log. A deletion cannot be undone that way, so a batch that clears
pages marks the undo log incomplete, and the client repeats the audit. But the cache sees another service's batch only when it
follows the log, once a second. The lists of partitions and pages come from the database. So an audit that ended
within that second had the wallets from before the deletion and the receipts from after it. `verify_reads` did follow
the log after the scan, but the undo log was already released.

## Fix

`open_snapshot` (`ledger/log/storage.py`) follows the log before it releases the undo log. That also covers the audit's replay check, which
could have compared a cached page with a deleted one.

The other scans were read for the same mistake, and need no change. The audit of the tables is one database snapshot, which locks the
partitioned tables against a merge's `DROP`. The usage report and the check of refunds read the expiry time again after the receipts.
An export counts its rows. The lists make no statement about sums.

## Test

`tests/integration/ledger/test_scans_beside_deletions.py` lets a second service delete a partition before each read of an audit
in turn, and of a second export. Without the fix, the audit fails on both databases with CI's two messages.

## Cost

One empty transaction for each snapshot, so two for an audit of a cache under 384 MiB.
