# erasures-1: two holders on one side of a partition served a deleted response

## Found
erasures-1, by an independent tester of the fixes to deletions and graceful exits (a model).

## How it showed
A, B and C held a response. A partition separated A and D from B and C. A gave D a copy, and they confirmed a deletion.
B and C answered 200 until the partition healed.

## Cause
The fix of members-1 counted only silent holders, and B and C never learned that D had become one.

## Fix
Reads ask the ledger while a holder and any other known router are silent. A deletion is not confirmed while two of the
segment's first members are silent and not retired ([the rule](../erasure-recovery.md)). Every holder
knows the first members from the segment's id. The response is still erased on the reachable holders and recorded in the ledger.

## Other attempts
The first fix had only the rule for reads. B and C still served the response if D had joined during the partition.

An independent tester of the open bugs' proofs (a model) objected that nothing proved this unavoidable, and tried two
rules that ask the ledger whenever one holder is silent:

| Rule | Verdict |
|---|---|
| Only while the ledger is available | It passes the old test. But a deletion needs the ledger, so in a complete partition B and C lack it, and still serve. |
| Always | Complete, but reads need the ledger after any single crash, and two tests of availability fail. |

Delaying the confirmation costs availability only after two failures.

## Test
`tests/simulation/journal/test_deletions_in_the_ledger.py`:
`test_deletion_with_a_router_that_joined_during_a_partition_is_confirmed_only_once_it_holds` and
`test_two_connected_holders_serve_no_stream_that_the_third_deleted_with_a_new_holder`.

## Cost
While a holder and any other router are down, reads of the segment's ended streams need the ledger. While two first members
are down, DELETE gets 503 until one returns, `drain` has removed the dead holders, or the response expires. Time not measured.
