# identity-3: two routers without disks did not wait for the third

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** The ledger and two upgraded routers started without their disks, 2 s before the router of 0.6.0 was reachable. That router stored
version 3 and exited.

**Cause.** Any answer ended [the wait for an id](../ledger-identity.md#the-version), also the empty one of a router that was itself asking.

**Fix.** The wait ends early only for an id, for a router of an earlier release, or once every seed is alive and has no id.

**Test.** `tests/unit/router/test_ledger_id.py`.

**Cost.** A new cluster's routers wait the whole 5 s if a seed is down, or is spelled otherwise than its advertised address.
