# markers-1: routers did not report a restore that lost only a second service's commits

Status: fixed

**Found by** an independent tester of the fixes to the ledger (a model).

**How it showed.** Two services shared one PostgreSQL. The only deposit after the backup went through the one that the
routers did not use. The restore lowered the balance from 600 to 100, without a report.

**Cause.** Since the fix of primaries-2, a service reports only its own commit markers. The former sum came from the
database.

**Fix.** Every transaction already loads the shards' versions. If another connection has raised them, the writer raises
its own marker, which therefore follows that commit. A router's heartbeat is such a transaction.

**Failed attempts and rejected options.** The former sum missed every lost refund, payout and limit, and any later deposit
could hide a loss. An order among the writers, so that a service could relay another's marker, would need one more query
in each batch, or a row on which parallel writers conflict.

**Test.** `test_lost_deposit_through_another_service_is_reported`.

**Cost.** One row in a transaction that changes nothing, and only after another service's commit. The other service's reads
count too, so a restore that loses no change may be reported.
