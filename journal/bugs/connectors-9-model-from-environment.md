# connectors-9: replaced weights were served if llama-server got its model from the environment

Found as connectors-9 by the independent tester of the clients (a model).

## How it showed

With `LLAMA_ARG_MODEL`, and the worker running as another user, the file was replaced under the server, and the old
weights' answer was paid.

## Cause

The fix of edge-2 recognized another user's server only by the model's path in its command line.

## Fix

If the server's port is open on this machine, another user's llama-server that names no model on its command line is a
candidate too. The file is refused if it is newer than every candidate.

## Test

`test_model_file_that_was_replaced_under_a_running_server_is_refused` in `tests/unit/worker/test_llama_model.py`.

## Cost

None.
