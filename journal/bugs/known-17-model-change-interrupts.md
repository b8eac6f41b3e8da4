# known-17: a rolling change of a model interrupted the answers at its last router

Found as known-17 by an independent tester (a model), who reproduced the known issues.

## How it showed

The last router with the old fingerprint exited after 3 s, and its stream ended as `no_replacement`, unpaid.

## Cause

No other router accepted the worker, although its stream could continue there. The same cause made an earlier change
restart the dead leader in `test_vocabularies.py` (test-3).

## Fix

A router accepts a worker of a model that it does not serve if that worker brings a job with an epoch. It offers none of
its slots, and closes the connection after the last job. A drain moves such workers to any router, and workers that
outlast refusals are told of those routers beforehand.

## Rejected options, and limits

Letting the drain wait would still interrupt answers that outlast its timeout, and would not help after a crash.

## Test

`test_answer_continues_on_routers_that_do_not_serve_its_model` in `tests/simulation/scheduling/test_correct_workers.py`. The first
test of `test_vocabularies.py` has its earlier form again.

## Cost

`hello` has one more optional element. The list of workers shows the model of such a worker as `(other)`.
