# journal-12: extra processes took their tombstones with them

## Found
journal-12, by an independent tester of the journal (a model).

## How it showed
After `processes` was lowered, some expired receipts got 503 instead of 410.

## Cause
An extra process deleted its directory without passing its tombstones on.

## Fix
Besides the exchange of journal-3, it sends them to remaining processes of three routers. It retires only after those
have answered, with healthy disks, in ten checks in a row.

## Test
`tests/unit/router/test_retirement.py`.

## Cost
An extra process stays while one of those three has an unhealthy disk.
