# open-1: Background tasks could end unnoticed

## Found by

open-1, a review of the source (a model), shown against mocks.

## How it showed

A certificate that loaded but could not complete a handshake ended all reloading. A restored extra process whose port
was taken stopped the whole router.

## Cause

Nothing awaited the background tasks of routers and ledger services, or noticed the end of a thread. The supervisor took
a configuration error at any first start of a child for one of the router's start.

## Fix

`run_background_tasks` logs a failed task and starts it again, with a growing delay. In a router, an exception other
than `OSError`, or any in a thread, ends the process, which the supervisor restarts. A configuration error stops the
router only if it is of a process that started with it.

## Other attempts and options

Ending a ledger service for a defect in retention would stop all admission, so it logs and repeats the task.

## Test

`tests/unit/network/test_tasks.py`, `tests/unit/router/test_defects.py` and `tests/unit/router/test_supervisor.py`.

## Cost

None.
