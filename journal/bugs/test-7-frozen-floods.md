# test-7: every flood was frozen while the user's request was sent

Status: open

Found as test-7 by a review of the project's tests (a model).

## How it showed

Since commit a6d60f2, the test connected and sent with blocking calls, on the flood's event loop.

## Cause

The old test was wrong in one respect: the flood ran on the user's event loop, and so delayed the user's request by
thousands of its own callbacks. The router then sometimes evicted the user's connection, which had sent nothing.

## Fix

The flood has its own process and never stops. The users are ordinary clients again, with the old assertions but a timeout of 30 s. A new
test delays a request from another address until the router has closed 2,400 of the flood's connections.

## Test

`tests/integration/test_floods.py`.

## Cost

None.

## What remains

The old timeout of 3 s is not restored. With it, the file passed 10 of 10 tests in one run. While the hypervisor took up to
half of the CPU time, 7 of 35 failed, and a receipt took 1.9 to 3.3 s. The likely cause is the wait in the kernel's backlog,
from which a poll accepts 64 connections. Reading small requests before large ones was built, showed no clear gain, and was
removed. `test_7_request_is_answered_within_the_idle_timeout_during_a_flood` has the old timeout.

If a user shares the flood's source address, and its request arrives only after the flood has replaced all idle
connections of a full port, its connection is reset. It has sent nothing, so nothing is charged.
`test_7_delayed_request_from_the_address_of_a_flood_is_served` in `tests/known_issues/test_loosened_checks.py` shows it.

The router cannot tell that connection from the flood's. Two options were rejected on paper, and not built:

| Option | Objection |
|---|---|
| Evict no connection in its first second | The port would stop accepting, and other addresses would wait in the kernel's backlog. [An earlier design](../work-accounting.md) had that defect. |
| `TCP_DEFER_ACCEPT` | It does not cover a TLS handshake, and a drain would reset the deferred connections. |
