# compat-3, launch-1: a volunteer's sampling options changed users' answers

Status: fixed

## Found by

An independent tester of compatibility (a model), on a real llama-server.

## How it showed

`--repeat-penalty 2` changed an answer at temperature 0. With `--temp 5`, a request without parameters got garbage. Both
were charged and paid.

## Cause

The worker omitted unset parameters, and the fingerprint did not cover the server's options.

## Fix

Each call sets every sampling option, and the fingerprint covers what no call can override.
[Sampling](../llama-sampling.md) classifies all options, and lists the failed attempts.

## Test

`tests/integration/llama/test_sampling.py`: `test_volunteers_options_change_no_answer`.
`tests/integration/llama/test_identity.py`: `test_option_that_changes_the_model_is_refused_by_name`.

## Cost

About 0.06 ms per token. A model whose reference server has such options, or split files, gets a new fingerprint.
