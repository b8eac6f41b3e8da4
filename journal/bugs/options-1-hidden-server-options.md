# options-1: the worker cannot see the model options of a hidden llama-server

Status: open

## Found by

A review of llama-server's options (a model).

## How it showed

A server with `--rope-freq-base 100` has the reference's fingerprint if the worker cannot see its process and has seen it
restart. The same holds for control vectors, YaRN, `--override-kv` and the cache types. For another user's process, it holds
only if the option comes from an environment variable.

## Cause

The server's API reports none of these options, so the worker reads them from the process.

## Fix

None yet. Comparing log probabilities with the reference's would find them, but needs a tolerance that was measured on GPUs.

## Test

Expected to fail, in `tests/known_issues/test_llama_issues.py`:
`test_options_1_hidden_server_with_other_rope_settings_is_refused`.

## Cost

None.
