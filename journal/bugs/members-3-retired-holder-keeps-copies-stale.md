# members-3: a drained holder made reads depend on the ledger

Status: fixed

## Found
members-3, by an independent tester of membership changes and deletions (a model).

## How it showed
After `nobleflow drain` of a holder and a restart of the other routers, every read gave 503 while the ledger was down.

## Cause
All copies were stale, and waited for the answer of the drained holder.

## Fix
The catalog lists retired holders. During an outage of the ledger, a copy is served if only their answers are missing.

## Other attempts, and limits
Ignoring retired holders altogether was not built: a deletion would be lost once both holders that stored it were retired.
A holder that was down from the `drain` until that restart never learns of the retirement, so the others answer for it.

## Test
`tests/simulation/journal/test_deletions_in_the_ledger.py`: `test_retired_holder_does_not_make_reads_depend_on_the_ledger`.

## Cost
One more field in the catalog. During an outage of the ledger, a deletion is missed if each holder that stored it was
retired or has an old disk.

## Second report and fix
The response is then served although its deletion was confirmed. An independent reviewer of the tests (a model) showed
that in the simulator, with two retired holders. On real processes it also happened if the outage began long after the
drains, because a copy with two silent holders never fetched the ledger's list.

If the answers of retired holders on two routers are missing, the copy now fetches that list, and is not served without
the ledger until it has. A holder that was retired before its answer became necessary does not count.

Tests: `test_deletion_on_two_retired_holders_is_not_served_during_an_outage_of_the_ledger`, and
`test_two_retired_holders_do_not_make_reads_depend_on_the_ledger` for availability.

Cost: the fetch is not recorded on disk. If two holders of a segment were drained, and all the others restart or are
replaced during an outage, its ended streams get 503 until the ledger returns.

## What remains
One of the two holders that stored the deletion has an old disk, the other has one too or is retired, and the ledger has
been down since the running holders started. They then have the same disks and messages as in a run without the deletion:
a restart of all routers during an outage, with at most one drained. There they serve, because resumes must survive such an outage; a rule that refused would be safe, but not available.

That proof does not cover [two old disks with a running ledger](reads-4-two-old-disks.md).

## Closed in 0.5.0
The text above describes 0.4.0, whose expected failure is gone. The rule is now that [every read of a settled stream asks the ledger](../deletion-lookups.md), which gives up reads during its outage.

**Tests.** `test_deletion_outlives_a_retirement_and_an_old_disk_without_the_ledger`, `test_deletion_outlives_old_disks_on_all_holders`, and on real
processes `test_deletion_holds_without_the_ledger_although_no_running_router_has_stored_it`.
