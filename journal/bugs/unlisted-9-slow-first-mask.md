# unlisted-9: one mask could take longer than its answer's CPU budget

**Status.** The budget is enforced; the original schema was not reproduced.

**Found by** a tester of release 0.6.0 (a model), as a lead.

**How it showed.** One schema's first mask took 32 s offline. That schema was not recorded, and none of 24 large or ambiguous ones took over 0.1 s with a vocabulary of 100,000 tokens.

**Cause.** By reading: a worker compared its budget of 2 s only after a mask, so one mask could run until the timeout of 20 s, on each of four workers.

**Fix.** A CPU timer ends the mask's process at the budget. Without a token, nothing is charged.

**Failed attempts and rejected options.** A first test used nested repetitions, and passed without the timer, because llguidance's fuel ended that mask.

**Test.** `test_one_mask_cannot_exceed_the_cpu_budget_of_its_answer` in `tests/unit/worker/test_grammar.py`.

**Cost.** Four system calls for each mask. Windows has no such timer, and keeps the timeout.
