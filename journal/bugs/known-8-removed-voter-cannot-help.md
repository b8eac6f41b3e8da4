# known-8: two of three routers wait if the leader fails before a removed one is added again

Status: fixed

## Found
known-8, from the known issues of release 0.3.0; reproduced by an independent tester (a model).

## How it showed
C was paused for 35 s and removed. The leader A was killed, and C resumed. B and C answered 503 until A returned.

## Cause
Only a quorum of {A, B} can add C again.

## Fix
None is possible among the routers, while A and B must survive a crash of B without C. Suppose that B and C advance without
A, in whatever role C has, a witness included. They commit an entry, C is cut off again, and B returns with its earlier
disk. To A and B that is a plain crash of B, so they advance, and lose the entry with one lost disk.

## Other attempts, and limits
[The other options](../segment-progress.md#removing-a-voter-without-a-replacement) only move the wait, or need the ledger as
an arbiter.

An independent tester of the open bugs' proofs (a model) confirmed the proof among routers. The
[ledger as an arbiter](consensus-1-former-members.md) might avoid the wait, which costs only availability. The tester also found
that any stall satisfied the expected failure, so its set-up now asserts that C was removed.

A second review (by a model) tried three designs against the proof, on paper:

| Design | Result |
|---|---|
| C stays a witness, and durably records B's takeover | A and B never read that record while C is cut off, so the run above still loses the entry. |
| B takes over only after a lease, and A admits a restarted B without C only within it | Safe with bounded clock drift. But any outage of B that outlasts the lease then waits for C, which may be gone for days. |
| B records its takeover in the ledger, and A asks the ledger or C before it admits a restarted B | Safe, and not built. It needs a conditional write for each segment, and a new step in the model. With C and the ledger down, a restart of B then waits. |

## Test
The model's weakening `last_voter_adds_members` is the attempt, and finds two configurations in one generation in 13 steps.

## The fix in 0.7.0
The third design above is [built](../ledger-arbitration.md): one of two voters asks the ledger for a generation with a third member. It needs cluster version 3.

`tests/simulation/router/test_graceful_exits.py`: `test_stream_continues_with_a_removed_router_if_one_of_two_voters_fails`, whose first case was the expected failure.
`tests/integration/test_router_loss.py`: `test_one_of_two_voters_continues_with_the_returning_third_router`. The rules' tests are in `tests/simulation/journal/test_arbitration.py`.

The cost is the one that the proof requires: after a crash of one of two voters, the segment waits for the ledger.
