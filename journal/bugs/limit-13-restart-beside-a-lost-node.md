# limit-13: the ledger stops if a node restarts while another is down

Status: open

**Found by** a review of the limits in the manual of release 0.6.0 (by a model).

**How it shows.** One node is down, and the primary restarts with an intact disk. Nothing commits until the third node returns. Separately, a primary that commits for some routers is not replaced for those that cannot reach it.

**Cause.** A restarted node cannot tell its disk from an older image of it. If it were one, the absent node could have the only copy of a confirmed commit. So [the election](../ledger-failover-election.md) does not count it.

**Proposed fix.** No fix was built. The routers know the markers of the commits that they were told, but a command's deposit passes no router, so they cannot vouch for a disk. That needs a fourth place which every commit reaches,
or an operator's promise that disks never go back. For the second case, routers would have to relay each other's operations.

**Test.** `test_limit_13_two_intact_nodes_commit_after_one_of_them_restarts`, expected to fail. The second case has no test.
