# known-9: a long prompt waited two minutes beside an idle fast worker

Found as known-9 by an independent tester (a model), who reproduced the known issues.

## How it showed

32,000 tokens stayed on a worker with 400 tokens/s for 119 s.

## Cause

A rival was sought only after the usual prefill time of the context, whatever the prediction.

## Fix

A rival is sought after 8 s if the predicted or the elapsed time exceeds the usual one, or 30 s. It must still halve the
wait.

## Rejected options, and limits

A rival for every prefill after 8 s nearly tripled the journal's writes when it was last measured.

## Test

`test_prefill_that_is_predicted_to_take_minutes_gets_a_rival` in `tests/simulation/scheduling/test_correct_workers.py`.

## Cost

More long prefills get a rival. The effect under load was not measured.
