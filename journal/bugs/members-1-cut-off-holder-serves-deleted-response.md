# members-1: a cut-off router served deleted responses for the whole partition

## Found
members-1, by an independent tester of membership changes and deletions (a model).

## How it showed
B was down for over 5 s, C was cut off, and B returned. A and B confirmed a deletion, and C kept answering 200.

## Cause
A copy became stale only if two present members fell silent within 5 s of each other.

## Fix
A copy is stale whenever holders on two routers are silent, former members included. No answer ends that while they
are ([the rule](../erasure-recovery.md)).

## Test
`tests/simulation/journal/test_deletions_in_the_ledger.py`:
`test_holders_that_are_cut_off_while_another_is_down_serve_no_deleted_stream`.

## Cost
Once two holders have been down at the same time, reads of the segment's ended streams need the ledger until both have
returned or been retired. Time not measured.
