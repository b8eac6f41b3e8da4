# open-14: The ledger did not notice a primary's hung disk or service

## Found by

open-14, a review of the documented limits (a model).

## How it showed

The manual told operators to stop such a node by hand.

## Cause

As for [record-7](record-7-primary-cut-from-routers.md).

## Fix

The same rule replaces that primary. A service that stops reporting makes `ledger status` exit with 4 after 2 s, and is
restarted after 20 s.

## Other attempts and options

The ledger still waits for all three nodes if one restarts while another is down. That cannot change while a disk may
come back old: the absent node may hold the only copy of the newest commits, and the other two cannot tell.

## Test

`tests/integration/test_ledger_node_health.py`: `test_primary_with_a_hung_service_is_replaced_and_the_service_restarts`.

## Cost

As for record-7.

## Review of the limit

The wait for all three nodes breaks no promise: it takes faults of two nodes, and the ledger is promised to survive one.
