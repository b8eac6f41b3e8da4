# operations-1: `drain` and `status` ignored segments without a live copy

## Found
operations-1, by an independent tester of the operators' tools (a model).

## How it showed
All three members of a segment stopped, beside three other routers. `drain` and `status` exited with 0, so the only
copies could be wiped.

## Cause
Faults were computed from the segments that live processes hold. Nobody else knew that a segment existed.

## Fix
Every process stores the serial numbers of all segments that have committed an entry
([inventory](../tombstones.md#the-inventory)). One with neither a copy nor a tombstone on a running router is
unavailable. `status` lists it, and `segment force-close` accepts its serial number.

## Other attempts, and limits
Not built: the ledger as the inventory, because its receipts do not say when they were settled and `status` would depend
on it; gossip of whole ids, about 100 KB for 64 processes; refusing `drain` while three routers are down, which leaves
no way out after the loss of a zone.

A segment whose three members all die within about a second of its first commit may be unknown to the others. Its
reservations still show in `receipt list --open`.

## Test
`tests/integration/test_router_removal.py`:
`test_segment_without_a_live_copy_fails_drain_and_status_until_it_is_released`.

## Cost
A lost segment keeps `status` at 4 until an operator closes it, even after its retention would have ended. `status`
makes up to two more rounds of calls. Their time was not measured.
