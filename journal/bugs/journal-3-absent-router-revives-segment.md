# journal-3: a long-absent router revived an expired segment

## Found
journal-3, by an independent tester of the journal (a model).

## How it showed
The disks of an idle cluster were replaced in turn, and a drained router returned. A deleted response was served again,
and a settled stream got another answer.

## Cause
Tombstones went only to peers that had sent a journal message, so a new disk in an idle cluster got none. `status` did
not count them.

## Fix
Each process repeats its tombstones to its neighbors until their present boots acknowledge them
([inventory](../tombstones.md#the-inventory)). A tombstone on fewer than three routers counts as a degraded segment.

## Test
`tests/simulation/journal/test_tombstones.py`: `test_tombstones_survive_new_disks_in_an_idle_cluster`.

## Cost
At most one more catalog write per second while segments open or expire. CPU time was not measured.
