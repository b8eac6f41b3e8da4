# fences-1: after a `drain`, one stopped router made DELETE fail

Status: fixed

**Found by** an independent tester of the fixes to fences and deletions (a model).

**How it showed.** One of a segment's first members was drained, and another killed. DELETE got 503 until that one
returned.

**Cause.** The fix of [erasures-1](erasures-1-two-holders-serve-deleted-response.md) counted a retired member as silent,
unless all silent holders were retired.

**Fix.** A retired member never counts. Nothing else was tried.

**Test.** `test_deletion_is_confirmed_with_one_first_member_retired_and_one_down`.

**Cost.** The rule trusts `drain`. If an operator removes a router that still runs beyond a partition, it and a second
holder there may serve a deleted response, as two such routers already could.

**Second report.** That breaks the promise that a confirmed deletion is unreadable. An independent reviewer of the tests
(a model) showed it in the simulator, with a router that joined during the partition, so that the two holders miss only
one router and did not ask the ledger. It repeated on real processes.

**Second fix, undone.** While any holder was silent, each read of an ended stream asked the ledger, and waited for 0.5 s at most.
That closed the case on real processes, but caused [reads-2](reads-2-references-wait-for-ledger.md) after any crash or drain.

**Its cost.** After the loss or drain of one holder, each such read cost a ledger lookup on each holder that was asked,
until the holder returned or the segment expired. After a crash of one of three routers, 200 concurrent reads of 200 tokens
all succeeded, in one run on four cores. They took 0.35 s instead of 0.27 s, 1.2 s instead of 0.2 s if the ledger had just
been paused, and 1.6 s instead of 0.3 s if it stalled for 0.38 s again and again.

**What remains.** The two holders serve the response. If they reach the ledger, a background fetch of the segment's
deletions could bound that time, which was not built. If they do not, no rule prevents it and keeps reads and deletions available. A, B and C hold a response, and D joins later.

1. B and C are dead, and drained. A and D must confirm a deletion, or it could never be confirmed.
2. A is dead, and the ledger is down. B and C must serve, because one lost router and an outage must not stop a resume.
3. A partition separates B and C from A, D and the ledger, and the operator drains both.

A and D receive the same messages in runs 1 and 3, so they confirm. B and C receive the same in runs 2 and 3, so they serve.
With only B drained, run 1 is the original bug.

## Closed in 0.5.0
The text above describes 0.4.0, whose expected failure is gone. The rule is now that [every read of a settled stream asks the ledger](../deletion-lookups.md), which gives up reads during its outage.

**Tests.** `test_holder_beyond_a_partition_serves_no_deleted_stream_although_its_peer_counts_as_retired`, and on real processes
`test_holders_beyond_a_partition_serve_nothing_although_one_counts_as_retired`.
