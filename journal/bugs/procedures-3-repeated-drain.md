# procedures-3: a `drain` that had timed out could not be repeated

## Found
procedures-3, by an independent tester of the journal under operators' procedures (a model).

## How it showed
The second `drain` of a dead router exited with 1 and `not a live router`.

## Cause
`status` omits retired routers, and the command sent a drain request for an unlisted one.

## Fix
The rewrite of `drain` that came with the fixes of journal-1 and its kind had already removed it.

## Test
`tests/integration/test_router_removal.py` repeats a `drain` that has failed.

## Cost
None.
