# cluster-7: a link that stalled at acceptance gave the stream's slot to a later request

Found as cluster-7 by the independent tester of the cluster (a model).

## How it showed

Two requests were accepted for one slot, and the first ended as `no_replacement`.

## Cause

The pool dropped a held slot after 0.7 s without an answer, before the stream's demand could be known there.

## Fix

It keeps an admission's slot for 3 s more, while it asks the stream's members. By then gossip carries the demand.

## Rejected options, and limits

Sending the receipt only after the pool has confirmed the preparation would add a round trip to every remote admission.

## Test

`test_slot_of_an_accepted_stream_outlasts_a_stall_of_the_link_to_its_pool` in
`tests/simulation/scheduling/test_promised_capacity.py`.

## Cost

The slots that a failed router held stay blocked until a new leader answers, or for 3 s.
