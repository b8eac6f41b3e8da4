# interruptions-3: a node with a known damaged page is promoted again

Status: open

**Found by** an independent tester of the fixes to routers and clients (a model).

**How it showed.** A backup refused a zeroed page, and the primary switched over. Its successor was killed before the operator had cloned
it. The damaged node was promoted beside a healthy standby, and that page's wallets got 404, in 2 of 2 runs.

**Cause.** Any synchronous standby may be promoted. `has_damaged_page` only causes another switchover, and does not change the exit code of
`ledger status`, for which the manual's repair waits.

**Fix.** None was tried. Barring the node from promotion would stop the ledger if it is the only synchronous standby, and the mark would have
to survive a restart.

**Test.** `test_interruptions_3_standby_with_a_damaged_page_degrades_the_ledger`, expected to fail. It covers the status, not the promotion.

**Cost.** None.
