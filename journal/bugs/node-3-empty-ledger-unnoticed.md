# node-3: Routers did not notice an empty ledger in place of theirs

## Found by

A review of the ledger's safety (a model).

## How it showed

Three nodes whose disks were not mounted created a new ledger. Routers went on with it, and nothing said so.

## Cause

Empty disks look like a first start, and no client compared a ledger with what it had seen before.

## Fix

Each response has a sum of totals that never fall. A client that finds a lower one when it searches for the service logs
a critical record, and routers raise a counter that has a critical alert. This also covers SQLite, a managed database
and an earlier backup. A node logs a warning when it creates a ledger.

Each router process also writes the sum to its file `ledger-progress` every 5 s, so it notices a ledger that was replaced
while it was down. Commit markers have since [replaced the sum](primaries-2-deposit-hides-rollback.md).

## Other attempts and options

Refusing the ledger would also refuse every intended restore. A flag for the first start would break the documented
installation. The file is not synced: after a power failure it has an earlier sum, which still shows an empty ledger, but
not a backup of the last seconds. The alert needs a sample of the counter from the hour before; the log record does not.

## Test

`tests/integration/test_ledger_replacement.py`.

## Cost

One more integer in each response, which earlier routers ignore. One write of 20 bytes every 5 s in each process.
