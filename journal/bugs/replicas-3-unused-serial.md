# replicas-3: `force-close` of a mistyped serial number ended a future segment

## Found
replicas-3, by an independent tester of the changed journal (a model).

## How it showed
The command printed `released`, and the request that opened that segment later got 503.

## Cause
The fix of operations-1 accepted any serial number.

## Fix
It must be in the inventory of a live process. Otherwise the answer is 404.

## Other attempts, and limits
A whole id or receipt is not checked, because it must work after the loss of all disks.

## Test
`tests/integration/test_router_removal.py`:
`test_segment_without_a_live_copy_fails_drain_and_status_until_it_is_released`.

## Cost
Not measured.
