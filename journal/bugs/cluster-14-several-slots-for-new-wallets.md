# cluster-14: with many processes, several slots were kept for other wallets

Found as cluster-14 by the independent tester of the cluster (a model).

## How it showed

One wallet got 27 of 30 slots, instead of 29.

## Cause

Every pool that was the largest among its neighbors kept one.

## Fix

A pool compares itself with all pools that advertise a slot, and stops at the first larger one.

## Test

`test_one_slot_is_kept_for_a_new_wallet_among_many_processes` in `tests/simulation/scheduling/test_promised_capacity.py`.

## Cost

Each process lists those pools four times a second; not measured.
