# open-19: a worker gets its starting allowance of prompts at each process

Status: open

Listed as open-19 by a review of the project's journal (a model).

## How it showed

In the simulator, a worker that serves no stream visits three processes, and gets 12 prompts as a standby instead of 4.

## Cause

Each process keeps a worker's history in its own memory.

## Why it is not fixed

It needs a history in the ledger, and a read for each `hello`. That was not attempted.

The same item lists two limits that have no test, because no bound is promised: the quota on free prompts is for each
wallet, so many wallets can fill memory and disk, and self-dealing is reported but not prevented.

## Test

Expected to fail, in `tests/known_issues/test_worker_issues.py`:
`test_open_19_worker_that_serves_no_stream_gets_its_starting_allowance_of_prompts_once`.
