# routing-4: waiting requests got 429 beside free slots of another process

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

40 requests wait at one router. 0.2 s later, 48 answers end on a worker of another router.

Expected: All are accepted. Got: 33 get 429 "no worker has a free slot" after 1 s, with 43 slots free.

Runs on real processes: 3 of 3 (31 to 33 refused). The control passed 2 of 2.

## Cause

`SlotWaitlist.check_timeouts` starts one request in every 0.1 s for other pools, even while each succeeds. By reading,
requests with tools or a schema have that limit for local slots too, because `_grant_local_slots` does not find a
`CapablePool`.

## Fix

Each slot that a request gets from another process lets two waiting requests search in the next check. The searches so
double while they succeed, and return to one in 0.1 s when they fail. One search for each slot, as proposed, would take
only one slot in each check of 20 ms. A local slot starts no search, because a search takes local slots without yielding
to lighter wallets ([the queue](../slot-queue.md)). [combined-1](combined-1-schema-requests-starve.md) fixed the local
slots of requests with a schema.

## Test

`test_waiting_requests_get_the_slots_that_become_free_together` in `tests/simulation/admission/test_slot_order.py`.

## Cost

At most two failed searches for each remote slot, while requests wait. The denial that the process remembers for 0.1 s
ends most of them without a message.
