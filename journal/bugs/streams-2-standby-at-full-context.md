# streams-2: with a warm standby, a worker that filled the context lost its pay

Found as streams-2 by the independent tester of a stream's life (a model).

## How it showed

Both workers counted 7,704 prompt tokens. The standby got an epoch after the last token, and the author earned nothing
and was quarantined for `false_length`.

## Cause

`_is_context_full` looked only at the candidates' counts. The standby became a candidate later in the same call, and was
promoted at once.

## Fix

It looks at every job but the primary.

## Failed attempts and rejected options

The first test made both workers overstate their prompts, after which the standby was quarantined with the fix too. It
now lowers the router's estimate, and the workers are correct.

## Test

`test_warm_standby_confirms_a_full_context` in `tests/simulation/scheduling/test_worker_verdicts.py`.

## Cost

Not measured.
