# edge-9: Ctrl-C on a pipeline crashed the worker

Found as edge-9 by the independent tester of edge cases and real back ends (a model).

## How it showed

`nobleflow worker | tee log` ended with `BrokenPipeError` and code 120, and its answer was unpaid.

## Cause

A failed print was fatal.

## Fix

After a failed write, the worker discards that line and goes on.

## Test

`test_signal_ends_the_worker_with_0` in `tests/integration/test_worker_command.py`.

## Cost

The lines that cannot be written are lost.
