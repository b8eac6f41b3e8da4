# open-21: a worker waited 5 minutes for a hung llama-server, and exited when a shared context overflowed

Listed as open-21 by a review of the project's journal (a model).

## How it showed

With a fake server that stopped answering, the worker was still connected after 60 s. An overflow raised an error that
ends the worker.

## Cause

Requests had only aiohttp's default timeout. An overflow counted as a permanent error, although one slot works.

## Fix

The server counts as unavailable if a step has no answer for 30 s plus ten times its predicted duration, or `/props` for
30 s while no step runs. The check counts its own intervals, so a suspended machine does not trigger it. After an
overflow, the worker reconnects with one slot.

## Test

`tests/unit/worker/test_llama.py`: `test_hung_server_counts_as_unavailable` and
`test_worker_continues_with_one_slot_after_a_shared_context_has_overflowed`. Neither ran on a real server. The same item
says that a test of control tokens on a real model failed one run in three; that was not repeated.

## Cost

An overflow overrides `--slots` until the worker restarts.
