# streams-13: a router without a link to the ledger never learned of a revocation

**Found by** an independent tester of streams (a model).

**How it showed.** The revoked key's stream went on and was charged. That router lent the revoked worker to the others.

**Cause.** Revocations came only from the ledger.

**Fix.** The list is a set that only grows, so any two merge. After 0.6 s without the ledger's confirmation, a process
pulls the missing entries from up to six other routers, four times a second. Equal digests skip the transfer.

**Rejected options.** Closing the router during every ledger outage would break the promise that open streams continue.

**Test.** `test_router_that_has_lost_only_the_ledger_learns_of_a_revocation` and
`test_router_without_the_ledger_pulls_every_page_from_a_peer`.

**Cost.** A new peer call. During a ledger outage, each process sends four small calls a second to up to six other routers;
not measured.
