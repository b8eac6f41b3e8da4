# backup-2: A restore silently skipped the WAL archive

## Found by

backup-2, independent tester of the ledger (a model).

## How it showed

A wallet had 100 credits instead of 882, and the status and the audit passed.

## Cause

The node overwrote `postgresql.conf`, with its `restore_command`, and ignored `recovery.signal`.

## Fix

A node leaves a directory with `recovery.signal` unchanged, and names it as its reason to wait. The manual has the
commands that replay an archive.

## Test

`tests/integration/test_ledger_node_procedures.py`: `test_wal_archive_is_replayed_up_to_the_target`.
`tests/integration/test_ledger_node_durability.py` tests the refusal.

## Cost

As for [backup-1](backup-1-point-in-time-restore.md).
