# backup-3: The documented backup of a standby that was cut off lacked earlier commits

## Found by

backup-3, independent tester of the ledger (a model).

## How it showed

The backup exited with 0, and its restore lacked a deposit from 5 s before it.

## Cause

The command named one host, whatever its role.

## Fix

The commands list all three nodes and accept only a primary, with a timeout for each connection.

## Other attempts and options

A deposed primary that is cut off still counts as a primary for some seconds, until Patroni demotes it. A backup that
starts and ends on its machine in that time can lack the commits of those seconds.

## Test

`tests/integration/test_ledger_node_procedures.py` runs the manual's commands.

## Cost

Backups load the primary. Not measured.
