# primaries-2: one deposit hides a restored backup from routers that were down

Status: open

**Found by** an independent tester of the fixes to the ledger nodes (a model).

**How it showed.** A restore lost a deposit of 500, and a deposit of 600 preceded the routers' start. No router reported
the rollback, in 2 of 2 runs. If the deposit followed their start, all three did.

**Cause.** The fix of node-3 is incomplete. `send_response` in `ledger/service.py` sums deposits, operator revenue,
revocations and running seconds, and `LedgerClient.check_progress` detects only a lower sum.

**Fix.** None. No fix was tried, for lack of time.

**Test.** `test_primaries_2_restarted_routers_report_a_rollback_after_a_larger_deposit`, expected to fail. It passes if
the new deposit is 1 credit.

**Cost.** None.

**What remains.** A router reports no rollback once that sum has reached the value that it last recorded. The changelog
now states this limit, which is no fix.
