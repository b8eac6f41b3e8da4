# absences-3: a partition stopped streams on the majority's side

## Found
absences-3, by an independent tester of the journal's fixes (a model).

## How it showed
After brief packet loss, a partition separated the leader and the ledger from both followers. Streams stalled until it healed.

## Cause
Congestion raised the election timeout above 3 s, which [an attempt at open-9](open-9-second-ending-after-force-close.md) took for an absence.

## Fix and test
The attempt is undone. `test_two_paused_members_continue_without_the_ledger_and_the_third` fails with it.

## Cost
The case that the undone change had fixed is open again.
