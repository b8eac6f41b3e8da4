# cluster-8: after a zone had returned, two members stayed in one zone

## Found
cluster-8, by the independent tester of networks (a model).

## How it showed
30 s after `status` was healthy again, the loss of one zone stopped a stream.

## Cause
A segment with three serving members was never reviewed.

## Fix
A leader replaces a healthy follower if that adds a zone, and a closed segment gets a holder there. A replacement now
prefers another zone to a former member.

## Other attempts, and limits
`status` does not compare zones, so it can be healthy for a few seconds before the copies have moved.

## Test
`tests/simulation/journal/test_member_selection.py`: `test_copies_return_to_separate_zones`.

## Cost
After a zone's return, the segments that lack it are copied to it, at the catch-up rate.
