# cluster-5: a router that was cut off kept its idle workers

Found as cluster-5 by the independent tester of the cluster (a model).

## How it showed

A stream on the other side ended as `no_replacement` beside two idle workers.

## Cause

Only a job's lease triggered a move.

## Fix

After 3 s without a quorum, a process asks its idle workers to move, if another router had their model. They stay
connected until one accepts them.

## Test

`test_idle_worker_leaves_a_router_without_a_quorum` in `tests/simulation/scheduling/test_correct_workers.py`.

## Cost

If no router has a quorum, idle workers redial with backoff, and may refuse jobs for up to 5 s after its return.
