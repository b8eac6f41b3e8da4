# streams-9: an accepted stream whose reader never left waited without a bound

Found as streams-9 by the independent tester of a stream's life (a model).

## How it showed

A handoff took the slot of its first prefill, and it got only keepalives for the 60 s of the test.

## Cause

Any preemption stopped the 10 s timer and lowered the search's priority. So did a change of leader before the first
worker.

## Fix

Both now happen only if the slot was lent because the reader left.

## Test

`test_stream_whose_first_prefill_is_preempted_gets_an_end` in `tests/simulation/scheduling/test_promised_capacity.py`.

## Cost

Such a stream is interrupted, at no charge, if no slot becomes free within 10 s.
