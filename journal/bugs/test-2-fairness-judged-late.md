# test-2: two wallets' shares were compared after 24 s instead of 12

Found as test-2 by a review of the project's tests (a model).

## How it showed

After 12 s the ratio of completed streams had been 0.82 to 0.93. It became 0.59 to 1.37, against limits of 0.67 and 1.5,
and commit 83203e4 doubled the run.

## Cause

The old test was wrong: a quarter of its streams were admitted to an empty fleet, in the order of their arrival. One
wallet may fill an empty fleet, and running streams are not stopped. The test passed only while both bursts reached the
pools in the same millisecond. The wallet read of 884e9fe separates them by a few milliseconds.

| Code | Second burst | First slots of the two wallets | Ratio after 12 s, seeds 0 to 2 |
|---|---|---|---|
| Parent of 884e9fe | Simultaneous | 21 and 11 | 0.85, 0.79, 0.90 |
| Parent of 884e9fe | 20 ms later | 31 and 1 | 0.65, 0.67, 0.63 |
| Parent of 83203e4 | Simultaneous | 29 and 2, or 7 and 25 | 0.59, 0.68, 1.27 |
| 4817aeb | Simultaneous | 29 and 2, or 7 and 25 | 0.672, 0.75, 1.27 |

## Fix

The test applies the old limits after 12 s again, to all streams except those of the first second. The check of all
streams after 24 s, with limits of 0.75 and 1.33, stays. The product is unchanged.

## Test

`test_wallets_that_flood_different_routers_at_different_rates_get_similar_shares` in `tests/simulation/admission/test_admission.py`.
If no slot is left for lighter wallets, all three seeds fail: one after 12 s, and two after 24 s.

## Cost

None.
