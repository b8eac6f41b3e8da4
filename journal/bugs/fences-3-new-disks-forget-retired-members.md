# fences-3: a healthy cluster refused DELETE after it forgot two drained members

Status: fixed

**Found by** an independent tester of the fixes to fences and deletions (a model).

**How it showed.** Two of a segment's first members were drained. All other routers restarted together, and then got new
disks one at a time. DELETE got 503 although `status` was healthy, and `drain` refused the unknown routers.

**Cause.** The rule of [erasures-1](erasures-1-two-holders-serve-deleted-response.md) exempts the retired holders in the
catalog. A new disk learned them only from gossip, which forgets them when all routers restart.

**Fix.** `ErasureReply`, which every new copy needs before it is served, lists the sender's retired holders. The receiver
stores those that are its own silent holders, and drops each once it is alive. Nothing else was tried.

**Test.** `test_new_disks_learn_of_retired_first_members_that_gossip_has_forgotten`.

**Cost.** One optional field in a message. A holder that missed the return of a drained router can report it as retired
while it is silent again. The receivers then treat it as drained, with [that risk](fences-1-deletion-fails-after-a-drain.md).

**Second report.** A holder with such an outdated retirement confirmed a deletion with routers that joined during a
partition, and the two holders beyond it kept serving the response. An independent reviewer of the tests (a model)
showed that in the simulator. It repeated on real processes.

**Second fix, undone.** That of [fences-1](fences-1-deletion-fails-after-a-drain.md).

**What remains.** They serve the response. If both were down during the drain, they
know nothing of it, and the proof of fences-1 applies. If one of them saw the drain, it could store the return on its disk,
and require the ledger until every holder has heard of it. That needs another field in the catalog and in `ErasureReply`,
and was not built.

## Closed in 0.5.0
The text above describes 0.4.0, whose expected failure is gone. The rule is now that [every read of a settled stream asks the ledger](../deletion-lookups.md), which gives up reads during its outage.

**Tests.** `test_holder_beyond_a_partition_serves_no_deleted_stream_although_its_peer_counts_as_retired`, and on real processes
`test_holders_beyond_a_partition_serve_nothing_although_one_counts_as_retired`.
