# connectors-2: reads with a short timeout never left a silent router

Found as connectors-2 by the independent tester of the clients (a model).

## How it showed

With `asyncio.wait_for(anext(stream), 1)` in a loop and one paused router, no token and no error ever came.

## Cause

Since the fix of clients-3, a cancelled read disconnects and the next one resumes. Each restarted the hedge's 1.2 s on
the same router.

## Fix

The failover adds up the silence of cancelled reads, and moves to the next router when it reaches the hedge's delay.
JavaScript cannot cancel a single read.

## Failed attempts and rejected options

Keeping the connection across a cancelled read would keep billing a caller that has left (clients-2).

## Test

`test_reads_that_are_cancelled_before_any_hedge_leave_a_silent_router` in `tests/unit/client/test_disconnection.py`.

## Cost

None.
