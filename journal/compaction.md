# Compaction: snapshots of open segments, and erasing single answers

## Problem
[Short-lived segments](segments-and-receipts.md) were meant to make snapshots unnecessary. But a segment lives as long as
its last stream, and nothing limits a stream whose reader keeps returning. In 0.2.0, one such stream:

- kept every 16 MiB log file that it wrote to, with all other users' prompts in it;
- kept its segment's archive, with the answers and stored prompts of about 1,900 other streams;
- made a restart scan and replay all of that. Ordinary abandoned streams already raised the stall of a
  [full restart](reconnect-storms.md#an-old-log) from about 5.5 to 7.9 s.

Users also could not delete a stored response, and the event loop read archives and old entries from the disk.

## Options
| Option | Verdict |
|---|---|
| Limit a stream's lifetime | Not built. It breaks correct streams, and five minutes of log are already too much. |
| Move the last streams to a new segment | Not built. A receipt names its segment, so this needs forwarding and a commit across two logs. |
| Copy a segment's old records to the head of the log | Not built. It frees other segments' records, but not the prompts or the replay of its own. |
| A checkpoint as a log entry | Not built. At the peak it would put megabytes in front of the tokens, on all three members at once. |
| **Each member writes its own snapshot file** | Chosen. It is off the commit path, and members write at different times. |

## Decisions
- **The log is read only at startup.** With snapshots, a follower that is far behind no longer needs old entries. The
  leader keeps up to 16 MiB per segment in memory for one that is slightly behind. This deleted the catch-up reads, the
  scrubbing of log files, and the rule that a member restarts a segment when it reads a corrupt entry. The price: the first
  start after an upgrade loads the whole uncompacted log, up to 1.1 GB for a process at the peak's load.
- **A snapshot keeps the term of every entry,** as one pair per term. Logs can still be compared at any index, so elections,
  log matching and the detection of a forced leader's divergence did not change.
- **A follower adopts a snapshot only with its archive items.** Adopting first would recover it sooner, but it would then
  count as a copy of answers that it does not have. An item that the leader has lost is recorded as missing, and does not
  block the transfer.
- **A stream's snapshot is its own records and its token ids.** Restoring replays them through the one state machine, so a
  new record needs no second encoding. A test compares every field, because some state comes from the token records.
- **Prompts are not copied on the event loop.** They are separate parts, which the storage thread joins and checksums.
- **Items are erased in place, with zeros.** Rewriting the archive would move offsets that the catalog and the snapshot refer
  to. Two bitmaps per segment, of deleted and of expired items, only grow, so holders converge by union and need no leader.
  One mechanism thus serves open and closed segments, deletion and expiry.
- **A deletion is confirmed by two routers,** like a commit. Waiting for all would fail whenever one is down.
- **Log files are no longer preallocated.** That had saved [about 10 to 70 µs per write](journal-storage.md#how-to-write).
  Where the C library emulates `posix_fallocate`, it made 4,096 synchronous writes, and took 13 s per file.

## Cost
On a shared 32-vCPU machine, building a snapshot takes 3 to 11 µs of the event loop per unsettled stream, and restoring one
14 µs. With 470 streams per process, `full-restart` writes 110 to 113 bytes per token, against 99 to 101 in 0.2.0 (nine runs
each). Its 84 s take 207 to 219 MB of a router's disk instead of 465 to 518. After 11 minutes, the largest process had 203 MB of memory and its data directory 667 MB.

## Pacing transfers
After a zone's loss, one router's loop [stalled four times for 0.1 to 0.2 s](scale-runs.md#other-misses) while it installed
snapshots. Only a receiver's bytes were limited. A sender answered any number of receivers at once, with up to 2 MiB each,
and one completed write restored every snapshot in it.

Requests, replies and installations now pass through one queue, whose steps get a tenth of the time and 5 ms at once. Sent
bytes count against the same budget at `journal_catch_up_bytes_per_second`, and a reply has about 512 KiB at most.

| Simulated, at 4 ms per snapshot | Before | After |
|---|---|---|
| 30 snapshots for an empty disk: the longest work in one iteration | 32 ms | Under 10 ms |
| Six new holders of one archive: the most that the sender sends in one iteration | 6.0 MB | Under 1 MiB |

A step is not divided, so a large segment's snapshot still takes its 14 µs per stream at once. Restoring in parts would
expose a half-built segment to readers. Log entries keep their own limits: 1 MiB in flight to each peer, and 4 ms of replay per flush.

**We did not reproduce the stalls.** With six processes at scale 0.03, of which two were killed, 29 snapshots were installed.
Before this change, building or restoring them took at most 3 ms of CPU time in any 60 ms. So the queue bounds what more
segments could cost, but something else probably caused those stalls. A suspect is the token arena, which was copied whenever it doubled.

## Vocabularies
A holder that fetched an archive did not fetch its vocabularies, so retiring the last router of an old model made charged
answers unreadable. The stream layer now sees every item that comes from a peer or that the scrubber reads, and fetches
what is missing. Until then the copy counts as missing in `status`, so `drain` waits. A list of digests in the close marker
would have been cheaper, but would not cover the archives of earlier releases, or a damaged vocabulary file.

## What went wrong
- **The send window opened for a stuck follower.** Evicted entries no longer counted as unacknowledged. An existing test
  found it.
- **One of 3,600 random journal runs lost an item.** A bit had flipped in the archive of an open segment with two members,
  and the other disk was then emptied before the repair. Before snapshots, a restart rebuilt such an archive from the log.
  `status` did report the missing item, so the run was outside the assumption, and the simulation now waits as an operator
  must. It also showed that a repair became durable only with the next snapshot, which is now written at once.
- **A deleted response came back.** Its third router was down from before the deletion until the others had expired the
  segment and forgotten its bitmaps. A check from outside found it. A peer's tombstone now ends a closed copy at once.
- **An item that was erased before its write was stored as empty.** A crash between the snapshot and the catalog undid the
  erasure and left a valid, empty item. One of 5,200 further runs found it. Such an item is now recorded as missing.
- **A repair zeroed the copy that the durable index named.** After a read error, a member fetches an item that may be intact,
  appends it, and zeroes the old copy. But it rewrote the index only when the segment's last item had arrived, so a power loss
  in between lost this member's copy. The old copy now stays until a later index or snapshot is durable, or the item is
  erased. Writing the repair in place would need no index, but cannot avoid a bad sector. The test restarts from the
  disk's state after every operation of a repair.
- **Reading the source missed one file access on the event loop.** A test that traces the calls of a running router found
  that aiofastnet writes each peer's certificate to a temporary file. Routers now keep those in `/dev/shm`.

## Commits during a restart

`python benchmarks/journal_load.py DIRECTORY` runs three journals that each write 3.6 MB/s of log, with a flush every 10
ms and 1.4 GB of open segments. Applying an entry costs nothing in it. These are from one run on a 32-vCPU AMD EPYC
guest with ext4 on virtio, which other work kept at a load average of about 40.

| Situation | Duration | Commit p50 | Commit p99 | Longest call |
|---|---|---|---|---|
| Steady load | | 8-9 ms | 27 ms | 11 ms |
| Restart with its disk: scan, before it serves | 0.2 s | | | |
| Restart with its disk: verifying the archives | 6 s | 13-17 ms | 40-73 ms | 59 ms |
| Restart with an empty disk: catch-up at 8 MiB/s | 107 s | 11-12 ms | 47-52 ms | 104 ms |
