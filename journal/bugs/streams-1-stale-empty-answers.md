# streams-1: an answer whose worker vanished ended as `stop`

Found as streams-1 by the independent tester of a stream's life (a model).

## How it showed

Some workers sampled end-of-text as the first token, and another then wrote 40 of 400 tokens and was lost. The stream
ended as `done` with `stop`, and the lost worker was paid.

## Cause

`FailedAttempts.suspects` had two uses: whom to suspect when the stream ends, and how many workers agree that the answer
is over. The first needs the whole stream, so it survived every token, and verdicts on offset 0 ended the stream at any
later offset.

## Fix

The empty outputs are a separate collection that each token clears. `reject_output` first accounts for the tokens before
the violation, because progress is reviewed lazily and would otherwise clear the new verdict.

## Failed attempts and rejected options

Clearing `suspects` itself was rejected: no worker would then be suspected for an empty output that another disproves.

## Test

`test_earlier_empty_answers_do_not_end_an_answer_whose_worker_is_lost` in `tests/simulation/scheduling/test_worker_verdicts.py`.

## Cost

Not measured.
