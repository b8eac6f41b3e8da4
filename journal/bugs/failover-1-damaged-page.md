# failover-1: A damaged page on the primary stopped the ledger without a failover

## Found by

failover-1, independent tester of the fixes to the ledger nodes and the router's runtime (a model).

## How it showed

One request that read the page stopped deposits to all wallets, although both standbys were intact.

## Cause

Each batch with that request failed. In between, the service committed the clients' empty probes, which counted as
progress.

## Fix

The service also reports its failed batches. After a failure, only commits in two later samples are progress.

## Other attempts and options

Not counting probes is not enough, because other routers' heartbeats commit between the failures too.
Ignoring only the samples that have a failure did not pass the tester's script.

## Test

`tests/unit/ledger/test_stall_detector.py`.

## Cost

A batch that fails on every node causes failovers, at growing intervals. The damaged node rejoins as a standby, and is
not repaired.
