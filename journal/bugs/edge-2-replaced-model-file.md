# edge-2: a worker was admitted with the wrong weights

Status: fixed

## Found by

edge-2, independent tester of workers and the public ports (a model).

## How it showed

A refused volunteer downloaded the right file to the same path. Only the worker restarted, and the old weights' answer
was delivered, charged and paid.

## Cause

The fingerprint hashes the file that is at the server's path now. The server keeps the old one mapped.

## Fix

After hashing, the worker finds the server among its machine's processes, by the listening port or, for another user's
process, by the command line. It refuses a file or link that changed after that process started. `nobleflow fingerprint`
has the same check. A running worker now also compares the server's `media_marker`, which is random in each run, so it
notices a restart between two polls.

A server on another machine, or one that the worker's container cannot see, has no process to compare with. So the worker
also stores the file's digest with the `media_marker`, and refuses another digest under the same marker. A tester (a model)
proposed that, and also to refuse such a server until the worker has seen it restart. We first rejected that, because it
would stop every remote setup after each boot. With the last run's marker stored, it does not, and it is now the rule:
a hidden server needs a restart after the file's last change, or `--trust-llama-server`.
[Loaded weights](../llama-weights.md) has the whole rule, the related holes and what remains.

## Other attempts and options

The server's API was the first choice. On a real llama-server, `/props` and `/slots` have no load time, `digest` in
`/v1/models` is empty, and its `created` is the time of the request. Comparing logits would work everywhere, but needs
reference values in the model's entry and a tolerance for each kind of hardware.

## Test

`tests/integration/llama/test_identity.py`: `test_hidden_server_is_accepted_once_it_has_restarted` and its neighbours.
`tests/unit/worker/test_llama_model.py`: `test_fingerprint_of_a_remote_server_is_that_of_its_loaded_weights`.
`tests/integration/test_worker_command.py`: `test_restarted_worker_refuses_a_file_that_was_replaced_under_a_remote_server`.

## Cost

The `worker` extra needs psutil. A volunteer with a remote server restarts it once, or gives one option.
