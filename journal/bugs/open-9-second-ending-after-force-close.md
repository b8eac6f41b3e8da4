# open-9: after `force-close`, returning members can give a segment a second ending

Status: fixed

## Found
open-9, from the known issues of release 0.3.0.

## How it showed
By reasoning: A is forced to close a segment. B and C return with their disks where they reach only each other, elect a
leader, and finish its streams.

## Cause
The operator declared a quorum lost, and it was not.

## The fix in 0.4.0
Partly fixed. Routers read the ledger's record of the forced close with the revocations, and [fence their copies](../ledger-fences.md).
After a stall or a time without a quorum, a leader waits for that list before it commits.

## Other attempts, and limits
This file first said that no fix was possible in the journal, and that asking the ledger before each election would suffice.
An independent tester of the open bugs' proofs (a model) showed that the ledger already had the record, and that a paused
leader needs no election.

It remained if B and C get the record neither from the ledger nor from another router within 1.5 s. Their messages and disks
are then those of a run in which A has crashed during an outage of the ledger, and there they must advance. The tester's
complete fix, a lease from the ledger, would break that promise.

It also remained until the record was written, which was after the streams' forced ends, so that `force-close` worked
without the ledger too.

A wait without a timeout was built and undone. After a restart or 3 s without a quorum, a leader committed only once it had reached
the ledger or all members. Returning members then gave no second ending, also on real processes. But it turned required progress
into a stall: `test_two_paused_members_continue_without_the_ledger_and_the_third` had to be weakened, and is now restored. It also
caused [absences-3](absences-3-late-election-waits-for-ledger.md) and [absences-4](absences-4-waiting-leader-cannot-drain.md), and
did not stop members that had kept their quorum (`test_open_9_force_close_during_a_partition_gives_no_second_ending_without_the_ledger`).

## The rule that closed it
Members that keep running beyond a partition [cannot be stopped](../../docs/guarantees.md#what-no-system-can-avoid), so it is now an assumption that the
missing members are powered off. The command names them, also those that only the ledger knows, refuses while any router reaches one, and needs the
operator's confirmation. It revokes the segment in the ledger before it ends a stream. Members that return then never get
[the ledger's confirmation](../ledger-confirmation.md).

If the operator confirms wrongly, and the members have neither the ledger nor another router for 1.5 s, a stream can still get two endings.

## Test
`tests/unit/router/test_force_close.py`. `tests/simulation/journal/test_ledger_fences.py`:
`test_members_that_were_powered_off_give_a_force_closed_segment_no_second_ending` and `test_force_closed_segment_gets_no_second_ending`.
With real processes, `tests/integration/test_ledger_fences.py`: `test_members_that_were_powered_off_give_a_force_closed_stream_no_second_ending`
and `test_paused_members_give_a_force_closed_stream_no_second_ending`.

## Cost
The command needs the ledger. During an outage of the ledger, a stall of over 3 s lasts up to 1.5 s longer.
