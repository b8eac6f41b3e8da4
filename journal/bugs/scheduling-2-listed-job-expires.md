# scheduling-2: a worker deleted a job that its `hello` had just listed

Found by a developer (a model), when other changes gave the simulator's seed `faults 165` a new schedule.

## How it showed

After an outage of the routers, a correct worker got an epoch, answered `unknown_job`, and was replaced as `lost`.

## Cause

A job without an epoch expires after 5 s without a connection, and that time ended between `hello` and `welcome`.

## Fix

The expiry waits while a `hello` is unanswered.

## Test

`test_job_without_an_epoch_does_not_expire_while_a_hello_lists_it` in `tests/unit/worker/test_reconnection.py`. It was not
reproduced on real processes.

## Cost

None known.
