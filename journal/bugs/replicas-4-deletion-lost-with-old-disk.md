# replicas-4: one old disk undid a confirmed deletion

## Found
replicas-4, by an independent tester of the changed journal (a model).

## How it showed
C was down during a deletion. B crashed, A returned from an earlier backup, and C returned. Both served the response.

## Cause
A copy that is loaded from a disk counted as current, and no holder can know better.

## Fix
The ledger records each deletion that a holder has missed, and a holder that may be stale asks it before each read ([design
and limits](../erasure-recovery.md)).

## Test
`tests/simulation/journal/test_deletions_in_the_ledger.py`, and `test_deletion_is_recorded_for_its_receipt_only` in
`tests/integration/ledger/test_operations.py`.

## Cost
With a holder absent, a deletion needs the ledger and leaves a row there for good. A restarted or isolated holder needs it
for each read of an ended stream until its peers answer, and gives 503 without it. Two new ledger operations. Time not
measured.
