# pauses-4: one understating worker won if the confirming worker answered after 1.5 s

**Found by** an independent tester of the fixes to pauses and prompt counts (a model).

**How it showed.** A correct worker filled the context. One other worker understated the prompt, and the third, which
would have confirmed the count, answered after 1.5 s. The correct worker was replaced and lost its pay.

**Cause.** The fix of [manual-10](manual-10-understated-prompt-takes-pay.md) stopped waiting for a second count once a
search had found no free slot for 0.5 s.

**Fix.** If the model has a third worker, the search for a second count continues for 4 s after the claim.

**Failed attempts and rejected options.** It was first left as it was, to spare that stall. The first fix waited only
while a candidate had not answered. The tester's script failed one run of eight with it, and the simulator showed a gap:
a late worker counts as silent after 0.1 s, and is then no candidate. Waiting without a bound would let silent workers
stall the stream for good.

**Test.** `test_understated_prompt_does_not_win_because_the_confirming_worker_answers_late` in
`tests/simulation/scheduling/test_invalid_output.py`.

**Cost.** After an overstated prompt, the handoff waits up to 4 s if only one other worker is free and answers.
