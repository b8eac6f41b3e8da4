# connectors-1: after `ClusterUnreachableError`, a stream stayed on one dead router

Found as connectors-1 by the independent tester of the clients (a model).

## How it showed

After an outage longer than the retry timeout, every further read raised at once, although two routers were back. It
affected Python and JavaScript.

## Cause

The failover kept the time of its first failure, so the next read gave up at its first attempt, without moving on.

## Fix

A read that follows the error starts with a new retry timeout and a new round of routers.

## Failed attempts and rejected options

The first attempt reset the state while giving up. An existing test expects a failover that has given up to keep saying
so, and the reset moved to the start of the next read.

## Test

The two tests of a read after the retry timeout in `tests/unit/client/test_disconnection.py`.

## Cost

None.
