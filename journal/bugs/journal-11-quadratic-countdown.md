# journal-11: a long retention blocked the event loop of an empty router

## Found
journal-11, by an independent tester of the journal (a model).

## How it showed
With 6,000 closed segments, a router on an empty disk answered nothing for 7 s.

## Cause
Each adopted close marker counted down the retention of all earlier ones.

## Fix
A new marker is set relative to the last countdown. Also, closed segments are not reviewed again while no router exists that
could take a copy.

## Test
`tests/simulation/journal/test_scale.py`: `test_adopting_closed_segments_does_not_count_down_the_earlier_ones`.

## Cost
A copy can be kept up to 1 s longer.

## A later scan
`ErasureRecovery._review_silent_holders` visits every segment four times a second. Its time is linear, and far below the
4 s in which a request must be answered, so it was left as it is. These are milliseconds of CPU per call, from one run on a busy machine:

| Closed segments | No silent holder | One | Two |
|---|---|---|---|
| 3,000 | 7 | 18 | 21 |
| 8,640 (a day's retention) | 16 | 50 | 77 |
| 26,000 | 63 | 135 | 172 |
