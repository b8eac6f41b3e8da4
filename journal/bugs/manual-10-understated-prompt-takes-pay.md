# manual-10: a worker that understated a prompt took a correct worker's pay

**Found by** a review of the manual's contradictions, as K10 (a model).

**How it showed.** One page said that no worker affects another's pay, and also that a worker loses its job if another
counts fewer prompt tokens. In the simulator, a correct worker wrote 40 tokens up to the end of the context. One liar
then replaced it and earned 60 credits, and the correct worker earned none.

**Cause.** Routers cannot tokenize. When the prompt is far longer than their estimate, they ask a second worker, and
believed it over the first.

**Fix.** Two workers must count fewer tokens. Any one that confirms the first count ends the stream as `length`.

**Test.** `test_one_understated_prompt_does_not_replace_a_worker_that_filled_the_context`. Without the fix, the case in
which the liar is asked first fails.

**Cost.** After an overstated prompt, one more worker sees it, and the handoff waits up to 0.5 s if no such worker is
free. Two liars, or one that is the only free worker, still succeed, which is part of [open-8](open-8-lying-workers.md).
