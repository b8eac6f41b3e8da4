# edge-5: the worker's calibration aborted llama-server for recurrent models

Found as edge-5 by the independent tester of edge cases and real back ends (a model).

## How it showed

With an LFM2 or Mamba model, the server exited with SIGABRT as the worker started.

## Cause

A prompt that equals the slot's whole cache makes the server step back by one token, which recurrent state cannot do.

## Fix

Each calibration prompt extends the cache. If a job's context equals the cache, the generator first sends a shorter
prompt.

## Test

The fake server now fails on such a prompt, in every test of `tests/unit/worker/test_llama.py`.
`test_prompt_that_equals_the_whole_cache_is_answered_without_a_step_back` covers jobs.

## Cost

One more call for such a job.
