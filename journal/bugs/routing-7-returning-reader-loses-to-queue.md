# routing-7: waiting new requests took every slot from a returning reader

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

A small fleet without headroom is full, and requests of many wallets wait at the workers' router. A reader returns to a
stream that another router leads.

Expected: One of the next free slots. Got: Only keepalives for 12 to over 60 s, while 5 to 28 freed slots went to new
requests. No timeout ends that wait.

Runs on real processes: 4 of 4. It is a race, and one run was only just above the script's threshold of 4 overtaking
requests. The control passed 2 of 2, with at most 2.

## Cause

`Priority.RESUMPTION` (`scheduling/policy/priorities.py`) adds no demand. `SlotWaitlist._grant_local_slots`
(`streams/admission/slot_waitlist.py`) gives each slot away within 20 ms, while the remote leader asks about every 0.25
s. A wallet without a stream never yields in `WorkerPool.count_slots_within_share`.

## Fix

A full pool that denies a resumption remembers its wallet for 0.5 s, and keeps one slot for each such wallet from new
requests, optional handoffs and standbys. It is part of `count_awaited_slots`
([routing-2](routing-2-later-turns-starve-handoff.md)), and a capable pool keeps the slot among its own workers.

The pool remembers no wallet that must yield to a lighter one, and no stream that none of its busy workers may serve.
The kept slot would otherwise stay idle for as long as that reader waits. Counting wallets instead of streams keeps one
wallet from reserving a pool by returning to many streams.

## Test

`test_returning_reader_gets_the_next_slot_although_requests_wait_at_the_workers_router` in
`tests/simulation/admission/test_slot_order.py`.

## Cost

Each pool that denied the reader may leave one slot idle for 0.5 s and one periodic check after the reader got a slot
elsewhere. If several slots become free within 0.25 s, new requests can still take all but one for each waiting wallet.
