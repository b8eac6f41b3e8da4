# node-4: A node kept reading the status of a peer's ended attempt, and the ledger never formed

## Found by

A developer (a model), when the scenario of ledger-1 did not recover in 2 of about 20 runs.

## How it showed

Two nodes waited with `the databases are being compared`, and the third with `the other two nodes have no etcd quorum`,
without end.

## Cause

A node starts a new status server for each attempt. Stopping the old one did not close a connection that was still in
its TLS handshake. The peer reused that connection, and so saw the old role for ever.

## Fix

The server of an ended attempt answers 503 and closes the connection.

## Test

`tests/unit/ledger/test_ledger_node_status.py` forces that order.

## Cost

None.
