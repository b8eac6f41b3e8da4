# journal-5: a replacement member served a deleted response

## Found
journal-5, by an independent tester of the journal (a model).

## How it showed
A new member answered 200 for a response that all three members had deleted, for up to 2 s.

## Cause
It rebuilt the item from log entries, and got the erasures only with the next periodic announcement.

## Fix
A new copy is served only after an established one has sent its erasures ([design](../erasure-recovery.md)).

## Test
`tests/simulation/journal/test_erasures.py`: `test_replacement_member_never_serves_a_deleted_item`.

## Cost
One round trip before a new copy serves. Its time was not measured.
