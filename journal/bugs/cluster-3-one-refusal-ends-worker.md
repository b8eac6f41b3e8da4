# cluster-3: one router's refusal ended workers that another router accepted

Found as cluster-3 by the independent tester of the cluster (a model).

## How it showed

During a rolling change of `models`, a partition of 2 s made three busy workers exit, and interrupted nine streams. A
router with stale secrets had the same effect (operations-3).

## Cause

A router sent its workers to members without their model, and a worker took any permanent refusal as final.

## Fix

A worker gives up only when all its routers have refused it, at least eight times in all because a URL may be a load
balancer's, and never while a router keeps it connected. Routers prefer targets that have the model, and any router lets
a worker [finish its jobs](known-17-model-change-interrupts.md).

## Test

The tests of permanent rejections in `tests/unit/worker/test_reconnection.py`, and
`test_answer_continues_on_routers_that_do_not_serve_its_model` in `tests/simulation/scheduling/test_correct_workers.py`.

## Cost

A refused worker makes eight or more handshakes instead of one. If it was connected and one of its routers does not
answer, it exits only after 5 minutes.
