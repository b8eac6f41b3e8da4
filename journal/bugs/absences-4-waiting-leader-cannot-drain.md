# absences-4: a leader that waited for the ledger could not drain

## Found
absences-4, by an independent tester of the journal's fixes (a model).

## How it showed
With one router and the ledger down, the two others restarted gracefully in turn. The second exited with 1, and stranded the segment.

## Cause
[An attempt at open-9](open-9-second-ending-after-force-close.md) left the leader unannounced, and a drain transfers only announced leaderships.

## Fix and test
The attempt is undone. `test_two_paused_members_continue_without_the_ledger_and_the_third` fails with it.

## Cost
The case that the undone change had fixed is open again.
