# Deletions: every read of a settled stream asks the ledger

## Problem
[The earlier rules](erasure-recovery.md) let a holder serve without the ledger whenever it could infer from silence and retirements
that it had missed no deletion. They grew to 279 lines, three messages and two fields of the catalog, and testers still found three
executions that served a deleted response: [fences-1](bugs/fences-1-deletion-fails-after-a-drain.md),
[fences-3](bugs/fences-3-new-disks-forget-retired-members.md) and [members-3](bugs/members-3-retired-holder-keeps-copies-stale.md). Each comes with a
proof that the holder sees the same as in a run without the deletion. So either that run gets 503, or the other gets a wrong answer.

## The rule
1. A deletion erases nothing until the stream's SETTLED has committed, and succeeds once two routers and the ledger have it.
2. The process that has the client's request starts no response until one of two things has happened **after the request arrived**:
   - the ledger has said that the stream is not deleted, or
   - a leader has committed an entry, and still has the stream unsettled.

The second keeps resumes independent of the ledger, and is sound only because of rule 1. The entry may be the one with [the reader's first tokens](takeover-latency.md). A request that created its stream needs
neither, because nothing could delete that stream earlier.

## Options
| Option | Verdict |
|---|---|
| Only stored responses are deletable, and only they need the ledger | Takes DELETE from the other receipts, which the runbook's erasure of a wallet needs. |
| Each holder asks before it answers (the prototype: one line; it closed the three expected failures, and 12 tests of reads without the ledger failed) | A read goes to three holders and is repeated every 0.15 s, and each part of a backlog is another request. It also joined a lookup in flight, and stopped resumes of unsettled streams during an outage. |
| A holder serves without the ledger while its own copy is unsettled | Wrong. A paused follower or former leader wakes with such a copy long after the deletion. The test has all three states. |
| A lease for the leader, which a deletion waits out | Saves the quorum's round trip, but makes privacy depend on clocks. |
| **The reader's process checks once** | Chosen. It alone knows when the request arrived. |

A reader keeps its subscription while it waits, and holds only the latest update. Deferring the subscription at the leader would have
needed an order between it and the reader's `Unsubscribe`. The check is an ordinary `Query`, so there is no new message between routers. It
is sent after the first update and not beside the search, which would double a reconnect storm's messages.

A process has up to four lookups in flight. Later reads queue, and all go into the next. They use the client's lane for direct calls,
because the lane of settlements has a backlog after an outage. References are looked up together before the first is read, and are
still read one at a time, so `max_request_bytes` bounds the memory. That avoids [reads-2](bugs/reads-2-references-wait-for-ledger.md),
where 256 references took 11 s.

## Disks, and deletions of 0.3.0
No read waits for `DeletionSync`. It compares a segment's deletions with the ledger's after a start, and every 10 s while another holder
is silent. Doing that for all segments all the time would be several hundred range queries a second at the peak, by estimate, and finds
nothing that live holders do not announce.

Release 0.3.0 stored deletions only on routers, as a bit for each stream index. The sync gives those to the ledger, which also repairs
a restored ledger. A router that has erased a stream no longer knows its wallet, so the ledger's row now names the receipt of the empty
wallet id. A lookup also tries the whole receipt, which 0.4.0 stored.

## Costs
On an idle cluster of three routers and SQLite on loopback, with four cores of a busy machine. Each figure is the median of one run, in
milliseconds, and the releases ran alternately. The cost under load, and the effect on the stall after a router's failure, were not measured.

| Request | 0.4.0 | With the rule |
|---|---|---|
| `GET` of a settled response, 30 times | 2.5, 2.5, 2.6 | 3.7, 3.6, 3.7 |
| Resume of an open stream, to its status, 30 times | 2.6, 2.6, 2.5 | 4.4, 4.1, 4.3 |
| A request with 256 references to one response, 3 times | 124, 98, 103 | 114, 97, 128 |

- A settled stream is unreadable during an outage of the ledger, also for a client that lost its connection just before the last
  tokens. It gets 503 after 3.5 s, which outlasts a failover.
- An ended, unsettled stream of which only one member is reachable now needs the ledger too.
- A deletion no longer hides a stream while its settlement waits.
- Until one holder of a deletion of 0.3.0 has reached the ledger, a holder that missed it serves the response. Before, a new copy
  waited for an established one.

## What went wrong on the way
The check of lasting faults stopped finding a stalled leader that never steps down. It looked only at a new reader, which now gets 503
from such a leader in any case. It now watches the attached reader too.
