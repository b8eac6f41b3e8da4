# record-7: The ledger stopped while only the routers could not reach its primary

## Found by

record-7, independent tester who recorded a load under faults (a model).

## How it showed

Every request got 503 for 30 s, and `ledger status` exited with 0.

## Cause

A failover depended only on whether the primary's PostgreSQL answered the standbys.

## Fix

Each service reports its commits and refusals to its node. If clients keep asking a synchronous standby while the
primary's service commits nothing, the status says so after 2 s. After 5 s the standby revokes the lock, and removes the
primary from the sync key, so that it cannot take the lock again. A migration counts as progress, and the timeout
doubles while failovers bring no commit.

## Other attempts and options

Forwarding through a standby would also serve a router that is cut off alone, but routers would stay on the longer path,
and it does not help with a hung disk. A timeout of 1 s would fire whenever commits wait for a failed standby.

## Test

`tests/unit/ledger/test_stall_detector.py`, and `tests/integration/test_ledger_node_health.py`.

## Cost

Such a fault stops admission for 5 s longer than a crash does. A client that knows only a standby's address causes a
failover if the ledger has no other client. Each standby makes two more status requests per second.
