# handoffs-1: llama-servers that stopped for their own reasons interrupted a stream and limited its wallet

Found as handoffs-1 by the independent tester of the fixes to handoffs (a model). The fix of edge-1 caused it.

## How it showed

Four of six servers were killed during one answer. It ended as `no_replacement`, and the wallet got 429 for 15 minutes.
Four separate stops, during prefills that the user then cancelled, limited a wallet too.

## Cause

An idle worker notices a dead server within 0.5 s, and reported a job that arrived meanwhile as the cause. The single
reports of different requests were also added up.

## Fix

A worker names a job only if its server has answered since the job arrived. Each job first requests `/props`, so a crash
in its first real call is still reported. Of several prompts that are being tokenized, only the longest is named. A
request counts against its wallet only with the reports of two workers.

## Test

`test_job_that_arrives_after_a_crash_is_not_reported` and the two tests after it in `tests/unit/worker/test_llama.py`, and
`test_cancelled_request_counts_against_its_wallet_only_after_two_reports` in `tests/simulation/scheduling/test_harmful_prompts.py`.

## Cost

One more local request for each job. The last two rules widened [edge-1](edge-1-prompt-crashes-every-server.md), so they no
longer apply to the tokenization of a prompt above 16 KiB.
