# erasures-1: two holders on one side of a partition served a deleted response

Status: open

## Found
erasures-1, by an independent tester of the fixes to deletions and graceful exits (a model).

## How it showed
A, B and C held a response. A partition separated A and D from B and C. A gave D a copy, and they confirmed a deletion.
B and C answered 200 until the partition healed.

## Cause
The fix of members-1 counted only silent holders, and B and C never learned that D had become one.

## Fix
Reads ask the ledger while a holder and any other known router are silent ([the rule](../erasure-recovery.md)).

## Other attempts, and limits
Partly fixed. B and C still serve the response if they do not know D: it joined during the partition, or their side has
three routers and forgot it after `member_retention_seconds`. To them, that is the same as a crash of A.

Asking the ledger whenever one holder is silent would cover that while they reach the ledger. It was not tried, for lack of
time: it adds a ledger call to reads after every single crash.

## Test
`tests/simulation/test_deletions_in_the_ledger.py`:
`test_two_connected_holders_serve_no_stream_that_the_third_deleted_with_a_new_holder`.
The expected failure in `tests/known_issues/test_journal_issues.py` shows what remains:
`test_erasures_1_deletion_with_a_router_that_joined_during_a_partition_holds_on_both_sides`.

## Cost
While a holder and any other router are down, reads of the segment's ended streams need the ledger. Time not measured.
