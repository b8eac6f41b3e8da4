# restores-7: after a restore of the ledger, a router that missed a deletion serves the response

Status: open

**Found by** an independent test of the operators' procedures (run by a model). It was a lead, which a test with real processes confirmed.

**How it shows.** A router is down during a deletion. The ledger is restored from an earlier backup, and that router starts first. It serves the response until a router that has the deletion starts.

**Cause.** A read trusts the ledger's deletions, and the restore has lost this one. That violates the assumption that the ledger keeps what it acknowledged.

**Why no rule fixes it.** That router and the ledger have the same disks, and get the same messages, as if all routers had stopped at the backup and nothing had been deleted. One holder must serve the response then.
Requiring two holders for every read would prevent it, but make charged answers unreadable with one holder left. That was not built.

**What was done.** The steps of a restore start such a router last. `test_routers_give_a_restored_ledger_the_deletions_that_it_has_lost` shows that the others repair the ledger.

**Test.** `test_restores_7_router_that_missed_a_deletion_serves_nothing_after_a_restore`, expected to fail.
