# streams-14: a stream returned to a replaced worker, which was paid for another's tokens

Found as streams-14 by the independent tester of a stream's life (a model).

## How it showed

After a preemption, the epochs went to workers A, B and A. A was paid all 600 credits.

## Cause

A preempted worker may be a candidate, and the other candidates continue until the successor's first token. The
exclusion of replaced workers applied only to new searches. `get_payment` assumed that a worker's epochs are
consecutive.

## Fix

`review_jobs`, which precedes every choice of a successor, stops the job of any replaced worker, however it became a
candidate. `get_payment` sums the payee's own epochs.

## Failed attempts and rejected options

Two versions of the test failed on the old code for the wrong reason: the first worker never became a candidate. Now
whichever two workers are asked first refuse, and the test asserts that the first worker had a second job. A third version
passed on the old code; with a shorter round trip and a slower prefill it fails on 10de535.

## Test

`test_preempted_worker_is_no_candidate_once_another_has_continued` in `tests/simulation/scheduling/test_worker_verdicts.py`.

## Cost

Not measured.
