# primaries-2: one deposit hides a restored backup from routers that were down

**Found by** an independent tester of the fixes to the ledger nodes (a model).

**How it showed.** A restore lost a deposit of 500, and a deposit of 600 preceded the routers' start. No router reported
the rollback, in 2 of 2 runs. If the deposit followed their start, all three did.

**Cause.** The fix of node-3 is incomplete. `send_response` in `ledger/service/server.py` sums deposits, operator revenue,
revocations and running seconds, and `LedgerClient.check_progress` detects only a lower sum.

**Fix.** Commit markers replace the sum, which also omitted refunds, payouts, limits and reservations. Each database
connection of a service has a random writer id, and counts its changing transactions in the table `writers`. Responses have
the last marker. A client keeps those of 16 writers, and its probes ask for their stored counts. A restored database gets
new writers, so nothing raises a lost count.

**Rejected options.** Any sum or vector of totals can be overtaken by new activity.

**Test.** `test_restarted_routers_report_a_rollback_after_a_larger_deposit` and
`tests/integration/ledger/test_rollbacks.py`.

**Cost.** One more row update in each changing transaction, and one row for each connection, which is kept for ever. A router
reports only the loss of a commit whose marker it has received, or after a restart has stored, which it does every 5 s.
