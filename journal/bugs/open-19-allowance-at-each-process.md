# open-19: a worker got its starting allowance of prompts at each process

Status: fixed

Listed as open-19 by a review of the project's journal (a model).

## How it showed

In the simulator, a worker that serves no stream visits three processes, and gets 12 prompts as a standby instead of 4.
Also, the quota on free prompts was only for each wallet, so many wallets could fill a process's memory and disk.

## Cause

Each process kept a worker's history in its own memory, and no count covered all wallets.

## Fix

From cluster version 3 on, the processes [share those counts](../shared-limits.md), and the quarantines. All wallets together may occupy 32 quotas of a process, and each only as much as is still free,
so the largest are refused first. That quota stays one of each process, because it protects that process's memory and disk.

## Test

`test_worker_that_serves_no_stream_gets_its_starting_allowance_of_prompts_once` in `tests/simulation/scheduling/test_shared_limits.py`, and `tests/unit/streams/test_prompt_quota.py`.

## Cost

That of the shared tables. Wallets can get 429 below their own quota once a process has almost 1 GiB of such prompts.
