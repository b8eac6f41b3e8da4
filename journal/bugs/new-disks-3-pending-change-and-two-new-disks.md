# new-disks-3: a segment waits if a member and a proposed member lose their disks

Status: documented limit

Found by seed 272 of `journal_faults.py` with `configurations`.

## How it showed

A proposes the members A, B and D in place of A, B and C. All crash, and B and D return with empty disks. After an
election the change is decided, and the segment never has a leader again. No entry is lost.

## Cause

B's lost disk may have decided the change, so its recovery does not count in the new generation. B and D then both have
new disks, and ignore each other's reports.

## Why it is not fixed

It is [the case in which no safe system advances](../new-disks.md#the-same-after-an-election). As in
[history-3](history-3-two-empty-disks.md), an operator must close the segment by force.

An independent tester of the open bugs' proofs (a model) confirmed that among routers.
[A generation in the ledger](consensus-1-former-members.md) would tell the two runs apart, but as in history-3 it would not show
that the surviving copy has every committed entry.

## Test

[The guarantees](../../docs/guarantees.md#tokens-whose-two-copies-are-lost-cannot-be-known) state this limit.
`test_segment_waits_for_a_forced_close_if_a_member_and_a_proposed_member_lose_their_disks` in `tests/simulation/journal/test_lost_copies.py` checks it.
