# absences-1: one obsolete copy fenced the current members

## Found
absences-1, by an independent tester of the journal's fixes (a model).

## How it showed
A member that had been fenced among restored backups met the current members, whose live streams then hung.

## Cause
The first fix of [witnesses-1](witnesses-1-fenced-copy-fails-drain.md) passed `is_obsolete` to each candidate, even to one with a later log.

## Fix and test
That part is undone. `test_obsolete_copy_does_not_fence_members_with_later_logs` in `tests/simulation/journal/test_ledger_fences.py`
fails if `VoteReply` passes the flag again. It marks the lagging copy as obsolete directly, without restoring backups.

## Cost
The case that the undone change had fixed is open again.
