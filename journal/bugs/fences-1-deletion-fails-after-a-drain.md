# fences-1: after a `drain`, one stopped router made DELETE fail

Status: open

**Found by** an independent tester of the fixes to fences and deletions (a model).

**How it showed.** One of a segment's first members was drained, and another killed. DELETE got 503 until that one
returned.

**Cause.** The fix of [erasures-1](erasures-1-two-holders-serve-deleted-response.md) counted a retired member as silent,
unless all silent holders were retired.

**Fix.** A retired member never counts. Nothing else was tried.

**Test.** `test_deletion_is_confirmed_with_one_first_member_retired_and_one_down`.

**Cost.** The rule trusts `drain`. If an operator removes a router that still runs beyond a partition, it and a second
holder there may serve a deleted response, as two such routers already could.

**What remains.** That breaks the promise that a confirmed deletion is unreadable. An independent reviewer of the tests
(a model) showed it in the simulator, with a router that joined during the partition, so that the two holders miss only
one router and do not ask the ledger. No further fix was tried.

Expected to fail, in `tests/known_issues/test_deletion_issues.py`:
`test_fences_1_holder_that_is_drained_beyond_a_partition_serves_no_deleted_stream`.
