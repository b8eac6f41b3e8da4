# node-3: Routers did not notice an empty ledger in place of theirs

Status: open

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

## Other attempts and options

Refusing the ledger would also refuse every intended restore. A flag for the first start would break the documented
installation. What remains: routers keep the sum only in memory, so nothing but the node's warning shows a new ledger if
all routers restart at the same time.

## Test

`tests/integration/test_ledger_replacement.py`.

## Cost

One more integer in each response, which earlier routers ignore.
