# erasures-3: a restart beside a dead holder makes reads depend on the ledger

Status: open

## Found
erasures-3, by an independent tester of the fixes to deletions and graceful exits (a model).

## How it showed
Of four routers, one holder crashed and was replaced. Another restarted gracefully. When the ledger stopped 10 s later, all
three connected holders answered 503.

## Cause
Since the fix of members-1, two silent holders make every copy stale. The restarted one is stale too, so only the dead
one's answer ends that ([the rule](../erasure-recovery.md)).

## Fix
None. `nobleflow drain` of the dead router ends the dependence.

## Other attempts, and limits
None was built. Trusting the restarted holder is unsafe: it may have confirmed a deletion with the silent one, and then
returned from a backup. A stale holder could instead fetch all of the segment's deletions from the ledger once, which
needs a new ledger operation. The fix of members-1 stays, because serving a deleted response is worse.

## Test
The expected failure in `tests/known_issues/test_journal_issues.py`:
`test_erasures_3_reads_need_no_ledger_after_a_restart_beside_a_replaced_holder`.

## Cost
None.
