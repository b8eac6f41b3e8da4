# cluster-6: with one link cut, a ready member could not serve its stream

Status: open

## Found
cluster-6, by the independent tester of networks (a model).

## How it showed
The follower that could not reach the leader answered 503, and its idle worker could not take the stream over.

## Cause
Reads and slot requests need a direct link to the leader, and nothing moved the leadership.

## Fix
The other follower reports that it hears the third member's pre-votes. If the leader has heard nothing from that member for
2 s, it hands the segment to the follower that reaches both.

## Other attempts, and limits
Partly fixed. With more than three routers, one that is not a member and cannot reach the leader still answers 503, and
clients resume elsewhere. That needs frames to be relayed, which was not attempted.

## Test
`tests/simulation/test_member_selection.py`: `test_member_that_cannot_reach_the_leader_serves_a_resume`.

## Cost
While the link is cut, each new segment of the two separated routers changes its leader once.

The expected failure in `tests/known_issues/test_journal_issues.py` shows what remains:
`test_cluster_6_router_that_reaches_both_followers_serves_a_resume`.
