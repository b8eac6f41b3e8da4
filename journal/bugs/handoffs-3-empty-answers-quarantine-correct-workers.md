# handoffs-3: two requests quarantined half of a correct fleet again

Status: open

**Found by** the independent tester of the fixes to handoffs (a model).

**How it showed.** Two wallets sent a prompt that gives text only in its 24th sample, and 15 to 22 of 30 correct workers
were quarantined. The fix of lifecycle-4 had also weakened both tests of streams-10.

**Cause.** Only proven workers cleared each other by agreeing, and one correct empty answer makes a worker unproven. Any
worker's text outweighed any number of those.

**Fix.** Text outweighs agreeing empty answers only if its writer is proven and fewer than two of them are. After two
empty answers the search asks proven workers first, so a late sample comes from an unproven worker, or follows two
proven ones. A worker whose answers are always empty is still contradicted by proven workers, and quarantined. The
verdict is now also reached for an answer that ends before the next periodic check.

**Failed attempts and rejected options.** Keeping `is_proven` after an undisputed empty answer would let four workers
that become defective empty every answer, without ever being contradicted.

**Test.** `test_workers_that_agree_on_an_empty_answer_are_not_quarantined` has its original form again, and
`test_prompts_that_rarely_give_text_quarantine_no_worker` is new, both in `tests/simulation/scheduling/test_worker_verdicts.py`.

**Cost.** In a new fleet, defective workers that agree are quarantined one stream later. If a prompt gives text at
random and the first or second proven worker writes it, the workers before it are still suspected.

**What remains.** An empty answer reaches up to 32 unproven workers, where the original test allowed 8. That bound
contradicts the promise that a stream advances if a correct worker has a free slot (lifecycle-4). Take 60 new, correct
workers and a prompt whose answer is empty, and let S be the at most 8 that are asked. Now let the workers of S always
answer empty, and let the model give text for that prompt. Routers do not run the model, so they receive the same frames
in both runs, and end the second with a wrong empty answer beside 52 idle correct workers. So a bound of N lets N
defective workers empty an answer. That holds for 32 too, but a wrong answer is worse than 24 more prefills. Expected to
fail: `test_handoffs_3_empty_answer_reaches_few_workers` in `tests/known_issues/test_handoff_issues.py`, which is the
original test.

A tester (a model) objected that a router could tell the two runs apart, by probing new workers with a prompt that is known
to give text. That needs such a prompt for each model, and unpaid jobs. It has not been built.
