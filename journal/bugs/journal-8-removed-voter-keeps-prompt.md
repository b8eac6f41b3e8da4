# journal-8: a removed voter kept a deleted prompt

## Found
journal-8, by an independent tester of the journal (a model).

## How it showed
A router with little free space was removed from a segment. Its snapshot still had a deleted prompt after 75 s.

## Cause
A removed voter kept its replica as the first choice for the vacancy, and applied nothing more.

## Fix
It keeps the replica only while its disk is healthy. Otherwise it is no candidate, and drops its copy.

## Test
`tests/simulation/journal/test_erasures.py`: `test_removed_voter_with_little_free_space_drops_its_log`.

## Cost
It fetches the whole segment when it is added again. Not measured.
