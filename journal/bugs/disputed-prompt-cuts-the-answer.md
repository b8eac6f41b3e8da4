# A worker that overstated a prompt could cut the answer short

**Fixed.** `test_overstated_prompt_does_not_cut_the_answer` began to fail about once in ten runs, with an answer of 2 tokens instead of 100, when
long contexts got a warm standby on a calm day.

## Causes
1. The leader waits up to 4 s for a second worker to refute the primary's count. The first refuting job had only 3 s for its first token, counted from the end of its
   prefill, so the leader stopped a job that was waiting for the leader. A fresh candidate's prefill had hidden that in the test; a standby's is already done.
2. The same worker then got a new job, which sometimes never answered. After 0.7 s the leader took an unanswered job for "no other worker is free", and believed the claim.
   That also happened to any correct worker that needed a second to accept, and it did so before standbys changed.

Now an accepted job's deadline does not run during that wait, and an unanswered job counts as a free worker for the same 4 s.
`tests/simulation/scheduling/test_disputed_prompts.py` fails without either change.

## A lead that remains
We did not find why the second job got no answer. By reading, a report of the stopped job can cross the new request for a slot. The leader declines that report with another
`StopJob`, which names only the receipt and the worker, and so ends the new job. That would cost a handoff 0.5 s, and report a timeout of a correct worker.
That race was [later shown and fixed](../slot-searches.md#a-late-stop).
