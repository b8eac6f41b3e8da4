# record-14: a claim got `fenced` for an epoch that was then paid

Found as record-14 by the independent tester of a recorded load under faults (a model).

## How it showed

A preempted worker was chosen again. It printed "Earned nothing" for its first epoch, and was later paid for both.

## Cause

Claims compared epochs, and the settlement compared workers.

## Fix

An epoch is fenced only if it or a later one belongs to another worker. `paid` states the total for the stream. The
simulator's checker had the same mistake, and now expects `paid` for each epoch of the payee.

## Test

`test_earlier_epoch_of_a_worker_that_is_chosen_again_is_not_fenced` in `tests/simulation/scheduling/test_worker_verdicts.py`.

## Cost

Not measured.
