# pricing-9: turning audits on took the open answers, and their pay, from every earlier worker

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

A reload added `audit.sample_ratio` while a worker of release 0.5.0 wrote two answers, and a new request arrived. Both
answers were handed off with the cause `lost`, and the worker earned 0 of 700 credits for each, in 4 of 4 runs. With no
other worker, it regained its answers, but the new request was accepted on its slot and ended as `no_replacement`
instead of getting 429.

## Cause

`WorkerRegistry.set_models` judged pools, not workers. It kept a pool whose name and fingerprint were unchanged, so
workers without `auditable` still offered slots. `_apply_command` then closed the session at the first auditable
`PrepareJob`, which also dropped the jobs from before the change.

## Fix

A session keeps its `Hello`, and one method, `_assign_role`, judges it at the connection and at each reload. A worker
that would now be rejected becomes a guest: it stays in its pool, offers no slot, finishes its jobs and is then closed.
That replaced two separate cases for removed and returning models, and also fixed
[admin-8](admin-8-reload-ignores-tool-prompts.md).

A router that has not reloaded yet can still get an auditable job for such a worker. It now preempts only that job, and
makes the worker a guest.

## Test

`test_worker_that_is_not_auditable_finishes_its_answer_when_its_model_gains_audits` and
`test_audited_request_is_refused_beside_the_free_slot_of_a_worker_that_is_not_auditable`, in
`tests/simulation/scheduling/test_model_changes.py`.

## Cost

A reload makes one pass over the process's workers. Each session keeps its `Hello` without the jobs. Neither was
measured.
