# connectors-12: a polled stream never gave up while all routers were silent

Found as connectors-12 by the independent tester of the clients (a model).

## How it showed

No `ClusterUnreachableError` came in 45 s, with a retry timeout of 10 s.

## Cause

The fix of connectors-2 moved to the next router, but recorded no failure.

## Fix

See [connectors-13](connectors-13-short-reads-never-reconnect.md).

## Test

`test_polled_stream_gives_up_while_all_routers_are_silent` in `tests/unit/client/test_disconnection.py`.

## Cost

None beyond connectors-13's.
