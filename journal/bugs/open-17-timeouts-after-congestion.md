# open-17: timeouts stay raised after a congestion, and a query's did not grow

Status: open

Listed as open-17 and test-11 by a review of the project's tests (a model).

## How it showed

Five seconds after a congestion of 2 s, timeouts were still 6.4 times as long. A query got 503 after 1.3 s however late
the messages were.

## Cause

The factor's half-life grows to 8 s with the length of the congestion. A query's deadline ignored the factor.

## Fix

A query's timeout grows with the factor, up to the 4 s in which a request is answered.

## Failed attempts and rejected options

A half-life of 1.5 s, which the earlier test required, [let the cluster
collapse](../overload.md#failures-and-wrong-guesses): in a bad congestion hardly any frame arrives, so the evidence
vanishes. The cluster is [still close to that](overload-1-congestion-taken-for-partition.md), so it was not tried again.

## Test

`tests/simulation/scheduling/test_late_answers.py`.

## Cost

A query in a partition that follows late frames gets its 503 up to 2.7 s later.

## What remains

For up to half a minute after a congestion, a silent failure is noticed later.

Expected to fail, in `tests/known_issues/test_overload_issues.py`:
`test_open_17_timeouts_are_normal_5_seconds_after_the_last_late_frame`.
