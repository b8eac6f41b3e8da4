# admin-8: a reloaded `tool_prompts` did not apply to connected workers

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

A model's entry gained a `fingerprint_parts.tool_prompts` that a connected worker did not declare. The worker kept
getting requests with tools and schemas until it reconnected. After the removal of a wrong value, such requests got 429
beside an idle worker. Each showed in 5 of 5 runs.

## Cause

`check_capabilities` ran only in `WorkerRegistry.open_session`, which kept only the reduced `Hello`.

## Fix

The session keeps the declared `Hello`, and each reload judges it again
([pricing-9](pricing-9-enabling-audits-aborts-answers.md)). A worker that loses a capability finishes its open answers.
Its standbys and held slots are preempted, because the registry does not know which of them need the capability.

## Test

`test_changed_tool_prompts_apply_to_a_connected_worker` in `tests/simulation/scheduling/test_model_changes.py`.

## Cost

After such a reload, those streams seek a standby or a slot again.
