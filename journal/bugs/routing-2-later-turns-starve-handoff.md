# routing-2: later turns of conversations starved a handoff

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

The remaining worker has two slots and two extra sequences, as in `docs/llama-server.md`. Four wallets each send their
next turn when an answer ends. A stream whose prompt plus `max_tokens` does not fit the memory that one ended answer
frees loses its worker.

Expected: The next turns wait, and the handoff gets the capacity. Got: `no_replacement` after 10.2 s, while 11 new
requests were accepted on that worker.

Runs on real processes: 4 of 4. The control passed 3 of 3, with a handoff of 0.6 s. Not repeated with a real
llama-server.

## Cause

`SlotAllocator._select_slot` (`scheduling/slots/allocator.py`) overrides the denial `full` for a cache holder, because
"it takes no free slot". That ignores `pool.demand` and the remote demand. The worker's stream count so never falls
below its slots, and the slot that is kept for the handoff never arises.

## Fix

One count, `WorkerPool.count_awaited_slots`, says how many waiting streams precede a request. It decides ordinary slots
and extra sequences alike: only a handoff gets an extra sequence while that count exceeds the free slots. The proposed
test, a negative `count_available_slots(Priority.HANDOFF)`, was not used. It counts preemptible jobs as available, and a
handoff cannot preempt those of a worker that uses an extra sequence.

## Test

`test_later_turn_gets_no_extra_sequence_while_a_handoff_waits` in `tests/simulation/admission/test_slot_order.py`.

## Cost

While a handoff waits anywhere in the fleet, later turns wait or get 429 like other requests. Another process's handoff
counts only after 0.5 s and a round of gossip.
