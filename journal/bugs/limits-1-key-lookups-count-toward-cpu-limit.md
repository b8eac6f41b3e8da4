# limits-1: an empty wallet's requests with a key counted toward the CPU limit

**Found by** an independent tester of the fixes to admission and closes (a model).

**How it showed.** On a router with little CPU time, 300 connections of an empty wallet gave another wallet 429 for a
third of its requests, beside an idle fleet.

**Cause.** The fix that [test-4](test-4-slack-in-stall-limits.md) led to excluded the requests that wait for a read of
their wallet. A refused request with a key then waits for a lookup, and counted again.

**Fix.** Requests that wait for a lookup, or for room in the ledger's window, are excluded too. That queue has its own limit.

**Failed attempt.** Excluding only the lookups passed the first test, but not the tester's script: they fill the window, and
the next requests queue.

**Test.** `test_key_lookups_of_an_empty_wallet_do_not_count_toward_the_cpu_limit` and
`test_requests_that_queue_behind_key_lookups_do_not_count_toward_the_cpu_limit`.

**Cost.** None.
