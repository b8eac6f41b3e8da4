# streams-10: a request with an empty answer was sent to the whole fleet

Found as streams-10 by the independent tester of a stream's life (a model).

## How it showed

80 of 80 workers prefilled one prompt, for a charge of 0. With a prompt that rarely gave text, two wallets got about
half of the fleet quarantined.

## Cause

The agreed end waits until no candidate is left, but the search for candidates stopped only for refusals of the prompt.
Every worker with an empty answer was suspected if one other wrote text.

## Fix

The search stops as soon as enough workers agree on an empty output. The candidates that are running may still disprove
it. Two empty answers at one offset also outweigh one worker's text, as two refusals do, so neither is suspected.

## Test

`test_empty_answer_reaches_a_bounded_number_of_workers` and
`test_workers_that_agree_on_an_empty_answer_are_not_quarantined` in
`tests/simulation/scheduling/test_worker_verdicts.py`.

## Cost

Two workers that falsely give empty answers to the same stream are not suspected for it. Four in a row end it with no
tokens and no charge, which the guarantees already stated. Speed was not measured.
