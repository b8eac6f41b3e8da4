# operations-20: After a restart, `status` exited with 0 although all workers were lost

## Found by

operations-20, independent tester of the operator's tools (a model).

## How it showed

`status` exited with 4 after the last worker had left, and with 0 once all routers had restarted.

## Cause

A process remembered only in memory that it had had a worker.

## Fix

The first worker creates the file `has-had-workers` in the router's data directory.

## Other attempts and options

Treating every cluster without workers as unhealthy would fail the check of a new installation.

## Test

`tests/integration/test_router_process.py`: `test_restarted_routers_report_the_lost_workers_and_export_zero_counters`.

## Cost

After a restart of all routers, `status` exits with 4 until a worker has reconnected.
