# markers-1: routers do not report a restore that loses only a second service's commits

Status: open

**Found by** an independent tester of the fixes to the ledger (a model).

**How it showed.** Two services shared one PostgreSQL. The only deposit after the backup went through the one that the
routers did not use. The restore lowered the balance from 600 to 100, without a report.

**Cause.** Since the fix of primaries-2, a service reports only its own commit markers. The former sum came from the
database.

**Fix.** None was tried, for lack of time. It needs an order among the writers, so that a service can report the latest
marker of another.

**Failed attempts and rejected options.** The fix of primaries-2 was kept. The sum missed every lost refund, payout and
limit, and any later deposit could hide a loss.

**Test.** `test_markers_1_lost_deposit_through_another_service_is_reported`, expected to fail.

**Cost.** None.

**What remains.** The report is missing only if the routers committed nothing after the backup.
