# procedures-1: a lost resignation stranded streams

## Found
procedures-1, by an independent tester of the journal under operators' procedures (a model).

## How it showed
With one router down, the follower restarted gracefully while the leader was paused, or lost its packets for 0.6 s.

## Cause
A resignation was never acknowledged, and none was sent without a leader.

## Fix
A drain is complete only when its exit is safe ([the rule](../graceful-exits.md)). The leader confirms the resignation. If
it has stepped down meanwhile, the member withdraws its resignation, elects it again, and resigns again.

## Test
`tests/simulation/router/test_graceful_exits.py`: `test_follower_waits_until_the_leader_has_its_resignation`.
`test_journal_progress.py`: `test_member_whose_resignation_was_lost_elects_its_leader_again` and
`test_resignation_survives_a_pre_vote_of_its_holder`.

## Cost
A router that is cut off with open segments drains for `drain_timeout_seconds`, and exits with 1. One more field in `Append`
and in the gossip.
