# operations-19: The alert on interrupted streams missed the first burst

## Found by

operations-19, independent tester of the operator's tools (a model).

## How it showed

After 24 interruptions, the alert's `rate()` was 0.

## Cause

A labelled series first appeared with its final value, which Prometheus does not count as an increase. The alert on
`overloaded` refusals had the same defect.

## Fix

Every end reason and error code is exported from the start, as 0.

## Test

`tests/integration/test_router_process.py`: `test_restarted_routers_report_the_lost_workers_and_export_zero_counters`.

## Cost

One series for each reason and code in every process.
