# operations-10: the runbook's erasure commands erased nothing, and exited with 0

## Found
operations-10, by an independent tester of the operators' tools (a model).

## How it showed
For the wallet `DAVID`, every deletion got 401.

## Cause
`xargs -I ID` also replaced `ID` inside the API key, and `curl` ignored the status.

## Fix
The receipt is an argument, and the key a variable. The commands check the URL and key first, and fail on any status but
200 and 404.

## Other attempts, and limits
`curl --fail` alone would fail for streams that have already expired.

## Test
`tests/integration/test_retention.py`: `test_runbook_erases_a_wallet`.

## Cost
None in the product.
