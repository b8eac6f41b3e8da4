# edge-2: a worker was admitted with the wrong weights

Status: open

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
proposed that, and also to refuse such a server until the worker has seen it restart. That would stop every remote setup
after each boot, so it was not built.

## Other attempts and options

The server's API was the first choice. On a real llama-server, `/props` and `/slots` have no load time, `digest` in
`/v1/models` is empty, and its `created` is the time of the request. Comparing logits would work everywhere, but needs
reference values in the model's entry and a tolerance for each kind of hardware.

## Test

`tests/unit/worker/test_llama_model.py`: `test_model_file_that_was_replaced_under_a_running_server_is_refused`.
`tests/integration/test_worker_command.py`: `test_restarted_worker_refuses_a_file_that_was_replaced_under_a_remote_server`.

## Cost

The `worker` extra needs psutil. A `chmod` of the file also changes its ctime, and so needs a restart of the server.

## What remains

A file that is replaced under a server which the worker cannot see as a process, before the worker's first start in
that run, or where it keeps no files.

Expected to fail, in `tests/known_issues/test_worker_issues.py`:
`test_edge_2_fingerprint_of_a_remote_server_is_that_of_its_loaded_weights`.
