# connectors-2: reads with a short timeout never left a silent router

Found as connectors-2 by the independent tester of the clients (a model).

## How it showed

With `asyncio.wait_for(anext(stream), 1)` in a loop and one paused router, no token and no error ever came.

## Cause

Since the fix of clients-3, a cancelled read disconnects and the next one resumes. Each restarted the hedge's 1.2 s on
the same router.

## Fix

See [connectors-13](connectors-13-short-reads-never-reconnect.md): a polled stream's read now outlives its cancellation.
JavaScript cannot cancel a single read.

## Failed attempts and rejected options

The first fix added up the silence of cancelled reads, and moved to the next router. Its tester found connectors-12 and
connectors-13.

## Test

`test_reads_that_are_cancelled_before_any_hedge_leave_a_silent_router` in `tests/unit/client/test_disconnection.py`.

## Cost

None.
