# inquiries-5: a minority without the ledger becomes ready again

Status: open

**Found by** an independent test of the fixes of 0.7.0, on real processes (run by a model).

**How it shows.** Three of seven routers were cut off from the others and the ledger. After `member_retention_seconds`, they passed `/readyz`.

**Cause.** `is_in_minority` omits forgotten routers.

**Proposed fix, not tried.** Count them. A cluster that has lost as many routers without `drain` as it runs would then count as a minority in every outage of the ledger, so that needs a further rule.

**Test.** `test_inquiries_5_router_that_has_forgotten_the_majority_is_in_a_minority`, expected to fail.
