# combined-1: on a full fleet, requests with a schema got far fewer slots than plain ones

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

Every worker supported schemas. In three runs, 81 to 98 of 450 requests with a schema were served, against 190 to 207 of
450 plain ones. Without the schema, the two groups had 149 and 139. A review of the design had predicted it: in the
simulator, 0 of 220 were accepted at 22 requests a second, against 121 of 279.

## Cause

Their pool key has a capability's suffix, so they had a queue of their own, for which `local_pools.get` found no pool.
That queue never got a freed local slot. It only searched once in 0.1 s, after plain requests had taken the slots.
`SlotHolds.is_denial_certain` had the same lookup.

## Fix

A pool now gives each free slot to the oldest of the next requests of its own queue and of its capabilities' queues. A
capability competes only while its workers have a slot for a new stream. One merged queue was rejected: in a mixed
fleet, requests for a saturated capability would fill its 64 entries, and block their wallets' plain requests. Both
lookups use `find_parent_pool`.

## Test

`test_requests_with_a_schema_get_as_many_slots_of_a_full_fleet_as_plain_ones` in
`tests/simulation/admission/test_slot_order.py`. Before the fix, 3 of its 44 accepted requests had a schema.

## Cost

While requests wait, each check reads one queue for each capability. It was not measured.
