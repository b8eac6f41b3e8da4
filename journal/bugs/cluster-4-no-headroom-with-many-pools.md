# cluster-4: with many processes, no slot was kept for handoffs

Found as cluster-4 by the independent tester of the cluster (a model).

## How it showed

Ten pools accepted 120 streams for 120 slots, and the loss of one worker interrupted three.

## Cause

Each pool rounded its own 3% down.

## Fix

Each pool adds the remainder of the pools with lower process ids, so the fleet's headroom is rounded once.

## Test

`test_headroom_and_the_slot_for_a_new_wallet_are_kept_once_for_all_pools` in
`tests/simulation/scheduling/test_promised_capacity.py`.

## Cost

Small pools now keep the documented 3%. Each process reads half of the other pools' loads every second; not measured.
