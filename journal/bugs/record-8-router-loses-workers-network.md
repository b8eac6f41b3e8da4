# record-8: workers lost their pay when their router received nothing from any of them

Found as record-8 by the independent tester who checks recorded loads (a model).

## How it showed

They were replaced as `silent` after 0.65 s, although they reached another router in about 1.2 s.

## Cause

A router suspected itself only if its peers were silent.

## Fix

A worker's silence is confirmed only when the process has heard another worker since, or after 3 s. The standby starts
at once, as before, but the fence waits.

## Rejected options, and limits

A process with a single worker has no evidence either way. Waiting 3 s there would slow every silent handoff of a small
fleet, so that worker is still replaced.

## Test

`test_workers_keep_their_pay_when_their_router_receives_nothing_from_any_worker` in
`tests/simulation/scheduling/test_correct_workers.py`.

## Cost

If all workers of a process really vanish together, their streams stall for 3 s instead of 0.65 s. A silent worker's
jobs send one more report each.
