# journal-15: each restart reset the age of stored responses

## Found
journal-15, by an independent tester of the journal (a model).

## How it showed
With rolling restarts, a response in an open segment was served after 3.8 times `retention_seconds`.

## Cause
The ages were only in memory.

## Fix
The catalog stores countdowns, each with a bitmap of items.

## Other attempts, and limits
Storing the former pairs of time and archive size would be wrong: an archive that is rebuilt without its erased items
has other offsets, so newer items would expire early.

A restart still loses up to a twentieth of `retention_seconds`.

## Test
`tests/simulation/journal/test_erasures.py`: `test_restarts_neither_reset_nor_shorten_the_retention_in_an_open_segment`.

## Cost
One catalog write in each twentieth of `retention_seconds`. Its time was not measured.
