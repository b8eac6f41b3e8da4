# cluster-11: a router that lost three of six links took all peers for dead

Found by the independent tester of networks (a model).

## How it showed
20 of 20 requests got 503.

## Cause
Gossip was only pushed, to fixed targets, and introductions of a live member got no answer.

## Fix
A process asks its neighbors for gossip while a live peer's heartbeat is older than 60% of the timeout. Every introduction is answered.

## Tests
`test_process_that_loses_its_gossip_links_sees_all_peers_and_is_seen_by_them`.

## Cost and limits
One request and reply in each round while a heartbeat is overdue; not measured.
