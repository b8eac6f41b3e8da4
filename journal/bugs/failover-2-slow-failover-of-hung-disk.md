# failover-2: A hung disk on the primary stopped commits for 16 s

## Found by

failover-2, independent tester of the fixes to the ledger nodes and the router's runtime (a model).

## How it showed

3 of 6 freezes of the primary's file system took 16.5 s instead of about 7 s.

## Cause

When the primary's node did not respond, a sample took 1.5 s but counted as 0.5 s.

## Fix

Such a sample also counts its timeout.

## Test

`tests/unit/ledger/test_stall_detector.py`.

## Cost

None.
