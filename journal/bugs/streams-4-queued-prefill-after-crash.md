# streams-4: a stream in a healthy prefill queue was interrupted after a router's crash

Found as streams-4 by the independent tester of a stream's life (a model).

## How it showed

It ended as `no_replacement` after 49 s, behind a prefill of 66 s.

## Cause

The first report of a restored job ignored the queue, and set the new leader's deadline.

## Fix

As many restored jobs as the worker has slots count the queue ahead of them. Further ones, which it may have invented,
still cost no scan.

## Test

`test_stream_in_a_long_prefill_queue_survives_the_crash_of_its_router` in `tests/simulation/scheduling/test_correct_workers.py`.

## Cost

Not measured.
