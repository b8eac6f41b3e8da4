# streams-7: a stream was interrupted beside its own restarted worker

Found as streams-7 by the independent tester of a stream's life (a model).

## How it showed

The only worker restarted while it held a job. The stream ended as `no_replacement`, although nobody had replaced it.

## Cause

The last worker was excluded after any loss but a preemption.

## Fix

A job that is lost while its stream has no reader counts as preempted, so its worker may get the stream again.

## Rejected options, and limits

A first attempt let any restarted worker return once no other was free. The checkers refused that: a worker that drops a
stream with a reader counts as replaced, and must not be paid for both epochs. It stays excluded.

## Test

`test_only_worker_continues_a_stream_that_had_no_reader_during_its_restart` in
`tests/simulation/scheduling/test_correct_workers.py`.

## Cost

The returning reader then waits for a slot within its wallet's share, as after any preemption.
