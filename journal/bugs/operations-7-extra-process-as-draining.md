# operations-7: segments of extra processes never removed a lost router

## Found
operations-7, by an independent tester of the operators' tools (a model).

## How it showed
After `processes` was lowered and a router was lost, `repairing_segment_count` stayed above 0, and a crash stranded the
streams.

## Cause
A drain was inferred from `accepts_segments`, which an extra process never advertises.

## Fix
The gossip has a flag for a drain, and every rule uses it.

## Test
`tests/simulation/router/test_graceful_exits.py`: `test_extra_process_does_not_keep_a_lost_router_as_a_voter`.

## Cost
Four bytes for each process in a gossip message.
