# generations-1: members that knew their log to be obsolete counted toward commits

Status: fixed

**Found by** an independent tester of the ledger's generations (a model).

**How it showed.** Three former members started from backups while the ledger paused, and one of them never reached it. The other
two logged `segment has a later generation`, elected the third and acknowledged its entries. A cancellation then ended a stream of
259 delivered tokens with 4, and charged 4.

**Cause.** The ledger's answer only delayed the end of a recovery. A member that had already recovered, after the timeout of 1.5 s
or by winning an election, counted as before.

**Fix.** A follower that lacks the recorded generation, or still awaits the ledger, replies as recovering and not serving. Its leader
sends it entries, but neither counts it nor retains it in a new configuration. No message changes, so earlier releases' leaders obey too.

This stops no rightful leader. One of a later generation makes the follower adopt it. One of the same generation holds the
proposal, and can commit nothing before it; the follower counts again as soon as it stores that entry.

**Rejected on paper.** Acknowledging nothing beyond the commit index: that also holds the send window, so a follower that lags could never
get the proposal. Refusing votes: the only holder of the proposal may need one.

**Tests.** `tests/simulation/test_generation_fences.py`: `test_recovered_members_that_lack_the_generation_count_toward_no_commit` and
`test_members_that_lack_the_generation_cannot_be_retained` fail without the fix.
`test_leader_with_the_proposal_counts_a_follower_that_lagged_by_many_send_windows` covers the rightful leader.

**Cost.** One no-op for each such follower. A restarted member that wins an election and loses the leadership again also waits for the
ledger, until 1.5 s after its start. Two restored members without the ledger remain [consensus-1](consensus-1-former-members.md).

**Since 0.5.0,** former members elect no leader without [the ledger's confirmation](../ledger-confirmation.md), so this rule and its first two tests are gone.
`test_restored_former_members_count_no_report` in `tests/simulation/billing/test_ledger_confirmation.py` replaces them.
