# ledger-21: The documented `pg_upgrade` could not connect

## Found by

ledger-21, independent tester of the ledger (a model).

## How it showed

It reported `no pg_hba.conf entry for host "[local]"`.

## Cause

The nodes allowed only TLS connections, and `pg_upgrade` uses a Unix socket.

## Fix

The owner of the data directory may connect as the superuser through a Unix socket, which a running node does not open.
The manual has the whole procedure.

## Test

`tests/integration/test_ledger_node_procedures.py`: `test_pg_upgrade_keeps_the_ledger` runs the manual's commands, with
one major version as both the old and the new one.

## Cost

None.
