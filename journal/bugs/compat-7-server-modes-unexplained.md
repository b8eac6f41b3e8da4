# compat-7: llama-server's API key and router mode gave unexplained errors

Status: fixed

## Found by

An independent tester of compatibility (a model), on a real llama-server.

## How it showed

The worker exited with "status 401", or with "missing required field `total_slots`".

## Cause

It sent no `Authorization` header, and `/props` has other fields in router mode.

## Fix

The key comes from `NOBLEFLOW_LLAMA_API_KEY` or `--llama-api-key-file`, so that no process list shows it. A 401 names both.
Router mode is refused with the options to remove. We did not support it, because it unloads and replaces models while the
worker offers their slots.

## Test

`tests/integration/llama/test_identity.py`: `test_api_key_is_read_from_a_file_or_variable_and_a_wrong_one_is_explained` and
`test_router_mode_is_explained`.

## Cost

None.
