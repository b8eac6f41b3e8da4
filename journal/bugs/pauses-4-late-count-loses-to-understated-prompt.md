# pauses-4: one understating worker won if the confirming worker answered after 1.5 s

**Found by** an independent tester of the fixes to pauses and prompt counts (a model).

**How it showed.** A correct worker filled the context. One other worker understated the prompt, and the third, which
would have confirmed the count, answered after 1.5 s. The correct worker was replaced and lost its pay.

**Cause.** The fix of [manual-10](manual-10-understated-prompt-takes-pay.md) stopped waiting once the search for a third
candidate was exhausted, although the second had not failed yet.

**Fix.** The stream waits for up to 4 s after the claim while any candidate has not answered.

**Failed attempts and rejected options.** It was first left as it was, to spare that stall. Waiting without a bound
would let a series of silent workers stall the stream for good.

**Test.** `test_understated_prompt_does_not_win_because_the_confirming_worker_answers_late` in
`tests/simulation/test_invalid_output.py`.
The tester's script passed 7 of 8 runs. The other shared four cores with four clusters, and its output was not kept.

**Cost.** After an overstated prompt, a silent candidate delays the handoff by up to 4 s if no third worker is free.
