# compat-4: a seeded answer depended on the worker's other requests

Status: fixed

## Found by

An independent tester of compatibility (a model), on a real llama-server.

## How it showed

The same seed gave another answer if the worker prefilled a prompt meanwhile. A seed of -1 was not random.

## Cause

A call's seed came from its first position, and the length of a call depends on the other jobs.

## Fix

A seeded job makes one call per token, with a hash of the seed and the offset. [Sampling](../llama-sampling.md#seeds) has the
other options.

## Test

`tests/integration/llama/test_sampling.py`: `test_seeded_answer_depends_neither_on_other_jobs_nor_on_a_handoff` and
`test_seeds_are_equal_or_random_as_on_the_reference`.

## Cost

1.4 ms per token, for a seeded job and for those that decode beside it.
