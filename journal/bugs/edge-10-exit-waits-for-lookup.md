# edge-10: a worker ignored Ctrl-C during a name lookup

Found as edge-10 by the independent tester of edge cases and real back ends (a model).

## How it showed

With name servers that drop packets, it exited after 40 s.

## Cause

asyncio and Python both join the threads of the default executor.

## Fix

The worker's executor uses daemon threads. That also covers the hash of the model file.

## Test

`test_signal_ends_the_worker_with_0` in `tests/integration/test_worker_command.py`.

## Cost

One thread for each lookup.
