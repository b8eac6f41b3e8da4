# operations-8: no command named an unavailable segment whose streams had settled

## Found
operations-8, by an independent tester of the operators' tools (a model).

## How it showed
`drain` recommended `force-close`, but the runbook found segments only by their open receipts.

## Cause
`status` reported only a count.

## Fix
`status` lists up to 100 ids as `unavailable_segments`.

## Test
`tests/integration/test_router_removal.py`:
`test_segment_without_a_live_copy_fails_drain_and_status_until_it_is_released` closes what `status` names.

## Cost
Not measured.
