# readers-5: one wallet still took all connections if its last requests arrived together

Found as readers-5 by an independent tester of the fixes for readers (a model).

## How it showed

With `max_connections=40`, a wallet got 30 streams one after another and then 10 at once. Other connections were closed
without a response.

## Cause

The fix of edge-6 checked a caller at its arrival, but counted it only at its acceptance.

## Fix

A reader is counted when it is checked.

## Test

`test_requests_that_arrive_together_keep_to_their_wallets_share` in `tests/simulation/admission/test_wallet_limits.py`.

## Cost

Requests that wait for their admission count toward the share.
