# streams-8: new requests took the slots that a waiting handoff needed

Found as streams-8 by the independent tester of a stream's life (a model).

## How it showed

In a small, full fleet the handoff lost each race for the only eligible worker, often until `no_replacement`.

## Cause

A waiting handoff kept a number of slots free, and a slot on an excluded worker satisfied that.

## Fix

A pool whose free slots a handoff cannot use keeps its other workers for it, until 0.5 s after its last request.

## Test

`test_new_requests_do_not_take_the_only_slot_that_a_handoff_can_use` in `tests/simulation/scheduling/test_promised_capacity.py`.

## Cost

Such a pool can refuse a request for up to 0.5 s after the handoff has found a slot elsewhere.
