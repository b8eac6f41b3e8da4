# cluster-6: with one link cut, a ready router could not serve a stream

## Found
cluster-6, by the independent tester of networks (a model).

## How it showed
The follower that could not reach the leader answered 503, and its idle worker could not take the stream over. With more
than three routers, one that was not a member answered 503 too.

## Cause
Reads and slot requests needed a direct link to the leader, and nothing moved the leadership.

## Fix
The other follower reports that it hears the third member's pre-votes. If the leader has heard nothing from that member for
2 s, it hands the segment to the follower that reaches both.

Any router also sends its readers' and queries' messages through another member if the link is cut: the leader answers no
probe, although gossip shows that it ran 0.3 s after the first. So a dead or stalled leader causes no forwarding. The leader
answers on the route of the last request, and an answered probe restores the direct route.

## Other attempts, and limits
The transfer alone left the routers that are not members. No leader need reach all of them, so another transfer was no fix.

Workers' messages are not forwarded. A leader uses only the pools that it reaches, as the guarantees say.
Forwarding was not measured under load.

## Test
`tests/simulation/journal/test_member_selection.py`: `test_member_that_cannot_reach_the_leader_serves_a_resume`, and
`tests/simulation/streams/test_forwarded_reads.py`.

## Cost
While the link is cut, each new segment of the two separated routers changes its leader once. Forwarded tokens take one
more hop, and the member between decodes and encodes their frames.
