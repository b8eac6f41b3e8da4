# members-2: an old disk undid a deletion that every holder had stored

## Found
members-2, by an independent tester of membership changes and deletions (a model).

## How it showed
All routers stopped after a deletion. One started first, from an earlier backup, and served the response.

## Cause
The ledger recorded only the deletions that a holder had missed.

## Fix
The ledger records every deletion before it is confirmed ([the rule](../erasure-recovery.md)).
An error of the ledger used to count as a result. The operation is now repeated (`test_refused_deletion_operation_is_repeated`).

## Test
`tests/simulation/journal/test_deletions_in_the_ledger.py`: `test_old_disk_does_not_undo_a_deletion_that_every_holder_stored`
and `test_deletion_is_not_confirmed_without_the_ledger`. Two earlier tests expected a confirmation during an outage of the
ledger, and now expect it only while the ledger runs.

## Cost
Every deletion leaves a row in the ledger for good. Without the ledger, the routers still erase the text, but answer 503.
