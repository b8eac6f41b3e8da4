# procedures-2: added processes never joined after the seed's removal

## Found
procedures-2, by an independent tester of the journal under operators' procedures (a model).

## How it showed
After `processes` was raised, the new process stayed alone, and its router failed `/readyz`.

## Cause
It knew only `seeds` and its own, empty, file of members.

## Fix
Every process also dials process 0 of its router.

## Test
`tests/integration/test_router_removal.py`: `test_new_process_joins_through_its_sibling_if_no_seed_runs`.
Its first version passed without the fix, because a second `--seeds` adds to the first. The second killed the router 0.3 s
after its start, and failed once, so it now waits until process 0 has saved its members.

## Cost
Not measured.
