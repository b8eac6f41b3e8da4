# interruptions-3: a node with a known damaged page is promoted again

Status: fixed

**Found by** an independent tester of the fixes to routers and clients (a model).

**How it showed.** A backup refused a zeroed page, and the primary switched over. Its successor was killed before the operator had cloned
it. The damaged node was promoted beside a healthy standby, and that page's wallets got 404, in 2 of 2 runs.

**Cause.** Any synchronous standby may be promoted. `has_damaged_page` only causes another switchover, and does not change the exit code of
`ledger status`, for which the manual's repair waits.

**Fix.** With [two copies of every row](../ledger-mirror.md), that promotion changes no answer, so it is not barred. Barring it would stop the
ledger if the node is the only synchronous standby. The mark is now a file beside the database, which stays until that database is moved
away. It makes `ledger status` exit with 4, and a marked primary switches over.

**Test.** `test_promoted_node_with_a_zeroed_page_answers_correctly_and_stays_marked`, on three real nodes.

**Cost.** The manual's repair can no longer wait for exit code 0, and a rotation of the ledger's secret waits for that repair.
