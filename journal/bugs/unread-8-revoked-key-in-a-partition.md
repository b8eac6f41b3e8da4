# unread-8: routers that are cut off together accept a revoked key

Status: fixed

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** Two of three routers lost the ledger and the third router. A key still read an answer at both, 15 s
after its revocation.

**Cause.** Routers without the ledger confirm each other's lists of revocations.

**Fix.** None. They see the same if the ledger and the third router are down, and valid keys must then still resume
their streams. They accept no new stream, since that needs the ledger.

A tester (a model) agreed that the two cases look alike, and added that `key revoke` could name the routers that have not
confirmed. That has not been built.

**Test.** `test_unread_8_two_routers_beyond_a_partition_refuse_a_revoked_key`, expected to fail.

**Cost.** None.

**What remains.** Until the partition heals, the key reads and resumes its wallet's streams on that side.

## Closed in 0.5.0
The text above describes 0.4.0, whose expected failure is gone. Routers that are cut off together still cannot know of a revocation, but it now
[succeeds only once every router has confirmed it](../revocation-confirmation.md), and otherwise names them.

**Test.** On real processes, `test_key_revocation_fails_while_two_routers_are_beyond_a_partition`.
