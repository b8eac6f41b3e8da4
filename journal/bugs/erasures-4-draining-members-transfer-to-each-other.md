# erasures-4: two draining members transfer the leadership to each other

Status: open

## Found
erasures-4, by an independent tester of the fixes to deletions and graceful exits (a model).

## How it showed
Four of five routers got SIGTERM together, and exited with 1 after 30 s. No stream was lost. It does not happen in every run.

## Cause
A transfer selects the most advanced follower, and the highest process id among equals, even if that one drains too.
In the simulator, two draining members then held 50 elections a second.

## Fix
None. Stop the routers one at a time.

## Other attempts, and limits
The transfer should prefer a follower that is not draining. There was no time to verify that change.

## Test
The expected failure in `tests/known_issues/test_journal_issues.py`:
`test_erasures_4_two_draining_members_transfer_the_leadership_to_the_third`.

## Cost
None.
