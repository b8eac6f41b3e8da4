# witnesses-1: a router with a fenced copy could not stop gracefully

Status: fixed

## Found
witnesses-1, a lead that a maintainer of the journal (a model) reproduced on real processes.

## How it showed
Two members returned after a `force-close`, while the third was down. On SIGTERM, one waited for `drain_timeout_seconds` and
exited with 1. In the simulator, so did each member of an obsolete segment.

## Cause
The drain waited for an election and a resignation, which a [fenced copy](../ledger-fences.md) never has. In an obsolete
segment, only leaders fenced themselves, so the last member campaigned forever.

## Fix
Partly fixed. The drain ignores fenced copies. The last member of an obsolete segment is not fenced, and still exits with 1
until the segment is closed by force or [deleted](../ledger-confirmation.md).
Passing the fence to it in a `VoteReply` caused [absences-1](absences-1-obsolete-flag-fences-current-members.md), and was undone.

## Test
`tests/integration/test_ledger_fences.py`: `test_router_with_a_fenced_copy_exits_with_0`. `tests/simulation/journal/test_ledger_fences.py`:
`test_copy_of_a_force_closed_segment_does_not_delay_a_drain`.

## Cost
None.

## The fix in 0.7.0
A `VoteReply` says whether its sender is fenced, and a drain awaits no election with such a peer. Unlike the change that caused absences-1, the flag fences nobody, and changes no vote.

`tests/simulation/journal/test_ledger_fences.py`: `test_obsolete_segment_does_not_prevent_a_graceful_exit`, which was the expected failure.
