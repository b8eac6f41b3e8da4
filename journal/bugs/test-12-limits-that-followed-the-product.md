# test-12: a latency limit followed the product's defaults

Found as test-12 by a review of the project's tests (a model).

## How it showed

Commit 4a564bc doubled the default tick and hold, and the simulator's limit rose from 135 to 260 ms without a failure.
`test_slow_ledger.py` allowed eight attempts for each request where five pass.

## Cause

`check_latency` computed its limit from the cluster's settings.

## Fix

With default settings, 210 streams and no CPU nearly full, the limit is a constant 135 ms again. The slowest token takes
79 ms. In every other run the limit stops following the settings at a tick of 60 ms and a hold of 100 ms.

`test_slow_ledger.py` already allowed five attempts again.

## Test

`test_busy_process_batches_frames_and_disk_writes` in `tests/simulation/router/test_batching.py`. It fails if workers hold
tokens while the CPU is not full.

## Cost

None. The seeded runs, whose CPUs are nearly full at times, keep the limit of 260 ms. Those are the documented defaults,
which [trade latency for capacity](../tick.md).

The limit of 260 ms breaks no promise: none names a latency for each token.
