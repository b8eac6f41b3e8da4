# journal-2: new segments counted on a router that had long been dead

Status: fixed

## Found
journal-2, by an independent tester of the journal (a model).

## How it showed
With two routers left for minutes, a crash just after a segment's opening stranded its streams. After a restart of the
opener, the window was 30 s.

## Cause
Every segment began with three voters, and the timer for a removal began again at each boot.

## Fix
If the third router is retired, or has been absent for 30 s, a segment begins in generation 1, with two voters. No other
process knows generation 0, so the opener can decide that alone. The absence is the age of the gossip's last heartbeat,
which a restarted process learns from its peer.

## Other attempts, and limits
Proposing the removal as the first entry would have left a window of one round trip. If both remaining routers are down
together, the 30 s begin again, as after any start of a whole cluster.

## Test
`tests/simulation/router/test_graceful_exits.py`: `test_new_segment_does_not_count_on_a_router_that_has_long_been_down`.

## Cost
Not measured.

## What remains
After both remaining routers restart together, `repairing_segment_count` is 0 until a segment opens, so the runbook
calls a crash safe. For 30 s a new segment still counts on the dead router, and a crash just after its opening strands
its streams. An independent reviewer of the tests (a model) showed that in the simulator. With a wait of 35 s the stream
continues.

A second fix was tried and not kept: a segment also began with two voters if no running process had a heartbeat of the
third. That passed the test below. But after any restart of the whole cluster in which one router starts last, the first
segments then lack it for 3 to 4 s after its start. In the simulator, the loss of another router in that time stopped their
streams, which continue today. Counting the wait in `repairing_segment_count` needs a report from each process, and was not built.

The tester's script requires `repairing_segment_count` to be 0 as soon as both routers are ready. It is 1 for up to 0.1 s longer, so the
script often ends in its set-up. With a wait for that count it passed 3 of 3 runs.

## The fix in 0.7.0
From cluster version 3 on, a segment begins with two voters whenever its third router is down. That is the second fix above, for any absence. What spoke against it is gone:
if another router fails before the third has been added, the remaining voter [adds it through the ledger](../ledger-arbitration.md).
No new segment counts on a router that is known to be down, so a `repairing_segment_count` of 0 is true.

`tests/simulation/router/test_graceful_exits.py`: `test_crash_is_safe_once_two_restarted_routers_repair_no_segment`, which was the expected failure. Its second case, an absence of 3 s, failed in the same way.

Each segment that opens during a rolling restart of three routers costs two records in the ledger, and a change of members.

A follower now also tells its leader at once that it serves again, so the count no longer lags behind `/readyz` by a heartbeat.

The audit's scenario `progress.removed_router_joins_no_segment` had required the stopped router to be a member while it is down. It now requires that no removed router is one, and that the stopped router is one once the cluster reports no problem.
