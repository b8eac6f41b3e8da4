# web-7: the operator view showed untrue states

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With its own router paused, it said "No router answers" while two served. With all nodes dead, the ledger stayed
"available". Denials were only in a tooltip.

**Cause.** The poll waited 6 s for one router, and the warning came after 3 s. A failure withdrew only the states in the tables.

**Fix.** The poll is hedged after 1.2 s, a failure also withdraws the totals, and denials have a column.

**Test.** `test_operator_view_asks_another_router_while_its_own_is_silent`, and the scenario `operatorWarnings`.

**Cost.** The warning for silent routers comes after 4 s instead of 3 s.
