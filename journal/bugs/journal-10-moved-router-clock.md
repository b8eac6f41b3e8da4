# journal-10: a moved router with a slow clock never joined

Found by the independent tester of the journal (a model).

## How it showed
It stayed listed as down at its old address.

## Cause
Its heartbeat version was below the dead boot's, and the correction went to the old address.

## Fix
A boot that opens a link replaces a dead one whatever its version. The journal fences the earlier boot by itself (cluster-1).

## Tests
`test_router_that_moves_to_another_address_joins_although_its_clock_is_behind`.

## Cost and limits
Not measured.
