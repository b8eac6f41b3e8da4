# edge-1: one free request crashed the llama-server of every worker

Status: open

Found as edge-1 by the independent tester of edge cases and real back ends (a model).

## How it showed

A message of 60,000 letters without a line break overflows the stack of some of llama.cpp's pre-tokenizers. 40 of 40
servers exited within 10 s.

## Cause

A worker that was lost after `prepare` was no evidence against the request, and each loss widened the next round.

## Fix

Before it disconnects, a worker refuses with `is_harmful` the jobs whose input was newest to its server. Such a report
widens no round, and four of them within 64 tokens end the search. Every process learns of the reports when the stream
ends. While four workers count against a wallet, for 15 minutes, its requests of at least half that size get 429.

## Rejected options, and limits

Counting vanished workers would fail valid prompts in a storm. Cutting long words before the tokenizer would change the
prompt.

What remains open: requests that one wallet sends at the same time each reach a worker before the first report, and a
request that is cancelled before its second report counts for nothing. Workers of earlier releases send no report. A router
that starts later does not know the limit.

## Test

`tests/simulation/test_harmful_prompts.py`, and `test_crash_is_reported_for_the_prompt_that_was_being_tokenized` in
`tests/unit/worker/test_llama.py`.

## Cost

`refused` has one more optional element. Four workers that lie in a row can end a stream, also one with tokens, and
limit its wallet. Speed was not measured.

## What remains

In the simulator, ten concurrent prompts of one wallet crash 20 of 20 workers. A prototype admitted one request without
an assignment at each process. The prompts still crashed 12, four for each process, and 7 of 10 valid prompts got 429, so
it was not kept. A bound of four needs one queue for the whole cluster, in which a wallet's long prompts wait for each other.

Expected to fail, in `tests/known_issues/test_worker_issues.py`:
`test_edge_1_concurrent_harmful_prompts_of_one_wallet_reach_at_most_four_workers`,
`test_edge_1_harmful_prompts_that_are_cancelled_before_the_crash_reach_at_most_four_workers`.
