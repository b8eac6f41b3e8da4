# open-9: after `force-close`, returning members can give a segment a second ending

Status: open

## Found
open-9, from the known issues of release 0.3.0.

## How it showed
By reasoning: A is forced to close a segment. B and C return with their disks where they reach only each other, elect a
leader, and finish its streams.

## Cause
The operator declared a quorum lost, and it was not.

## Fix
Partly fixed. Routers read the ledger's record of the forced close with the revocations, and [fence their copies](../ledger-fences.md).
After a stall or a time without a quorum, a leader waits for that list before it commits.

That wait first ended after 1.5 s, so members that returned without the ledger still continued. Now each copy tracks its
restart, its stalls and its times without a quorum of 3 s or more. After one, it commits as a leader only once the ledger has
confirmed the list, or all members have been in one term. Followers track it too, because an election would otherwise end the wait.

## Other attempts, and limits
This file first said that no fix was possible in the journal, and that asking the ledger before each election would suffice.
An independent tester of the open bugs' proofs (a model) showed that the ledger already had the record, and that a paused
leader needs no election.

It remains if B and C lack the record, and one of these holds:

- They kept their quorum while A was forced beyond a partition, which the runbook forbids. Their messages and disks are those
  of a run in which A has crashed during an outage of the ledger, and there they must advance. The tester's complete fix, a
  lease from the ledger, would break that promise.
- The forced copy is no longer a member's: A had been removed or replaced, or has lost its disk since. To the members, that is
  a restart of all of them during an outage, after which they must advance too.
- The leader first heard of the segment after its return, so its copy has no absence. By reading; a rule for that would also
  stop new segments and added members during an outage.

The record is written after the streams' forced ends, because `force-close` must work without the ledger too. The outcome
`already_closed` shows that it is written.

## Test
`tests/simulation/test_ledger_fences.py`: `test_force_closed_segment_gets_no_second_ending`, and the same `_without_the_ledger`.
With real processes, `tests/integration/test_ledger_fences.py`: `test_paused_members_give_a_force_closed_stream_no_second_ending`
and `test_force_closed_stream_gets_no_second_ending_without_the_ledger`.

The expected failure in `tests/known_issues/test_journal_issues.py` shows the first remaining case:
`test_open_9_force_close_during_a_partition_gives_no_second_ending_without_the_ledger`.

## Cost
A leader that has had such an absence, and reaches neither the ledger nor one of the members, waits for either. That includes a
graceful restart of a second member meanwhile. `test_two_paused_members_without_the_third_continue_when_the_ledger_returns`
required progress in such a run, which its members cannot distinguish from this bug. It now requires the wait.
