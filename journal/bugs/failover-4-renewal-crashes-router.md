# failover-4: A certificate with an x400Address name crashed every router process

## Found by

failover-4, independent tester of the fixes to the ledger nodes and the router's runtime (a model).

## How it showed

The renewal ended all processes. This was a regression of the fixes for operations-13 and open-1.

## Cause

The parser raised an exception that the reloader did not expect, which counts as a defect.

## Fix

Any exception while files are checked only refuses them. Names that the parser does not support are not compared.

## Test

`tests/unit/network/test_certificates.py`: `test_unexpected_exception_of_a_parser_only_refuses_the_files`.

## Cost

None.
