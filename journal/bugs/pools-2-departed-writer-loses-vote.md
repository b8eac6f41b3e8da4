# pools-2: one understating worker still took the pay if the writer had disconnected

**Found by** an independent tester of the fixes to pools and permits (a model).

**How it showed.** In the case of pauses-4, the writer left after its last token, and earned 0 instead of 40 credits.

**Cause.** The wait for a second count needed three connected workers, the writer among them.

**Fix.** It no longer depends on the number of workers. Nothing else was tried.

**Test.** `test_understated_prompt_does_not_win_because_the_confirming_worker_answers_late`, with `writer_leaves`.

**Cost.** A fleet of two workers also waits those 4 s after an overstated prompt.
