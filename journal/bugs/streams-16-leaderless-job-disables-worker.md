# streams-16: one stream without a quorum made its worker unusable

Found as streams-16 by the independent tester of a stream's life (a model).

## How it showed

18 of 20 requests got 429 beside twelve free slots, and the workers reconnected without end.

## Cause

Every router told the worker to move, and offered none of its slots meanwhile.

## Fix

A process remembers across connections since when a job's search has called for a move, and stops after 13 s. Any leader
has replaced the job by then.

## Test

`test_job_without_a_quorum_does_not_keep_its_worker_moving` in `tests/simulation/scheduling/test_correct_workers.py`.

## Cost

The worker is still mostly unusable for those 13 s, and longer if it meets many processes.
