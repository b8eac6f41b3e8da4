# forced-1: `force-close` served a deleted response

Status: fixed

**Found by** an independent tester of the deletion lookups (a model).

**How it showed.** One router was cut off from its peers while a stream ended and was deleted. After the other two were powered off,
`segment force-close` made it serve the deleted text for up to 14 polled reads, in 4 of 7 runs.

**Cause.** A read needs no lookup if a confirmed leader still has the stream unsettled, because a deletion needs a committed SETTLED.
That argument rests on the leader having every committed entry. A forced leader has no quorum, and so no such proof.

**Fix.** A forced leader marks its answers as provisional, like a follower, so the reader asks the ledger.

**Test.** `test_forced_leader_that_missed_the_settlement_does_not_rule_out_a_deletion`. The tester's script on real processes then served nothing in 6 of 6 runs.
