# streams-12: a new leader rejected a correct worker for its control tokens

Found as streams-12 by the independent tester of a stream's life (a model).

## How it showed

The leader was killed shortly before a run of 16 control tokens, of which the epoch could have 37. The worker was
replaced as `invalid`, and the answer ended at 220 of 400 tokens.

## Cause

An inherited writer began with both of its epoch's counts at 0.

## Fix

When it gets the vocabulary, the writer counts the committed tokens of every epoch again, with the same carry-over
between epochs as `start_epoch`.

The writer's other state after a takeover: the stop strings' matcher, `has_epoch_text` and the context's end were
already rebuilt, and the epoch's age is streams-15. A fence for invalid output is not journaled, but the rejected run is
judged again by the same counts. The failed attempts are forgotten, which only makes the new leader ask more workers.

## Test

`test_limit_on_control_tokens_covers_the_whole_epoch` in `tests/simulation/scheduling/test_worker_verdicts.py`.

## Cost

A takeover reads each open stream's tokens once. Not measured.
