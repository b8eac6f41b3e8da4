# edge-1: one free request crashed the llama-server of every worker

Status: open

Found as edge-1 by the independent tester of edge cases and real back ends (a model).

## How it showed

A message of 60,000 letters without a line break overflows the stack of some of llama.cpp's pre-tokenizers. 40 of 40
servers exited within 10 s.

After the first fix, a wallet did the same with concurrent requests, or by cancelling each before its second report.

## Cause

A worker that was lost after `prepare` was no evidence against the request, and each loss widened the next round. Later,
reports counted only at a stream's end, and neither worker nor router kept track of a stopped job.

## Fix

Before it disconnects, a worker refuses with `is_harmful` the jobs whose input was newest to its server. Such a report
widens no round, and four of them within 64 tokens end the search. While four workers count against a wallet, for 15
minutes, its requests of at least half that size get 429.

The shortest word that crashed the server had 27,000 letters with stacks of 8 MiB. So a prompt above 16 KiB, or with a
very long word ([permits-3](permits-3-short-prompts-crash-small-stacks.md)), needs a permit until a worker has
accepted it. One process for each wallet grants one permit for every 20 workers, and at least one. A cancelled request
keeps its permit until its worker answers or times out. The worker names every such prompt that its server was
tokenizing, also a stopped one. If no worker accepts the prompt, even a single report counts.

## Failed attempts and rejected options

Counting vanished workers would fail valid prompts in a storm, and counting every single report limited innocent wallets
([handoffs-1](handoffs-1-stopped-servers-lock-a-wallet.md)). Cutting long words would change the prompt. With one
request at a time at each process, ten prompts still crashed 12 of 20 workers, and 7 of 10 valid ones got 429. Adding a
request's own reports to its wallet's would let one stopped server fail a valid prompt. So a wallet can harm seven
workers in all: three with cancelled requests, and four with its last one.

## Test

`tests/simulation/scheduling/test_harmful_prompts.py`, and the tests of reports in `tests/unit/worker/test_llama.py`.

The tester's first script no longer crashes any server. Its 60,000 tokens exceed the slot's 32,768, which the worker now
finds by counting pieces of 8,192 characters (edge-7). With twice the context it crashes four.

## Cost

A long prompt waits for one round trip between routers, or for about 0.6 s if the coordinator is silent. In a fleet of
under 40 workers, one wallet's long prompts are downloaded and tokenized one at a time, so a slow worker delays all of
them. A cancel during a tokenization can delay the next by that job's timeout: 4 s, or more for a larger prompt. Four
workers that lie in a row can end a stream and limit its wallet. Speed was not measured.

## What remains

Concurrent prompts have no common bound if they and their words are short, or crash a server after their acceptance. No such prompt is
known. Workers of earlier releases send no report, and a leader that cannot reach the coordinator needs no permit. A router that starts later
[gets the limit from its neighbors](../shared-limits.md).

Keeping the permit until the first token was tried in the simulator, with 20 workers and ten concurrent prompts of 20,000 tokens (one run each). Prompts that
crash the prefill then harmed 4 workers instead of 20. But valid ones ended after 30 to 301 s instead of 31 s each, while 19 workers were idle, and short prompts
still had no bound. It was not kept.

Long prompts that wait for a permit hold idle slots, so other wallets can get 429. That breaks no promise: a slot must
be held for each accepted stream, and those slots count toward the wallet's share.
`test_long_prompts_that_wait_for_a_permit_leave_a_slot_for_another_wallet` checks that.

Expected to fail, in `tests/known_issues/test_worker_issues.py`:
`test_edge_1_concurrent_prompts_that_crash_the_prefill_reach_at_most_four_workers`.

Two such requests were found after release 0.6.0, and are fixed in the worker: [inference-3](inference-3-a-prefix-of-the-cache-aborted-recurrent.md) and
[windows-1](windows-1-an-edit-aborted-a-shared-slidingwindow-cache.md). Neither limited its wallet, because each request then succeeded on another worker.
