# cluster-13: a request got 429 beside an idle worker in a distant pool

Found as cluster-13 by the independent tester of the cluster (a model).

## How it showed

With ten routers, a request 50 ms after the previous answer's end was refused on three of them.

## Cause

A pool beyond the neighbors was asked only if gossip showed a slot there.

## Fix

An admission that has run out of other pools asks distant ones that have workers, and then those that seem to have none,
within its limit of eight. That also finds a worker that has just changed routers.

## Rejected options, and limits

If more than eight full pools have workers, a slot that gossip does not show yet can still be missed.

## Test

`test_request_finds_a_slot_that_has_just_become_free_in_a_distant_pool` in `tests/simulation/scheduling/test_promised_capacity.py`.

## Cost

A refusal by a full fleet can take more messages, up to that limit.
