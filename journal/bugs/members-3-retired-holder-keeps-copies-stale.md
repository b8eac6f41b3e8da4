# members-3: a drained holder made reads depend on the ledger

Status: open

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
`tests/simulation/test_deletions_in_the_ledger.py`: `test_retired_holder_does_not_make_reads_depend_on_the_ledger`.

## Cost
One more field in the catalog. During an outage of the ledger, a deletion is missed if each holder that stored it was
retired or has an old disk.

## What remains
The response is then served although its deletion was confirmed. An independent reviewer of the tests (a model) showed
that in the simulator, with two retired holders. No further fix was tried.

Expected to fail, in `tests/known_issues/test_deletion_issues.py`:
`test_members_3_deletion_outlives_the_retirement_of_both_holders_without_the_ledger`.
