# A standby's switch to a new timeline

## The problem

The election's model treats the WAL as a list of records, and a standby as a prefix that grows. PostgreSQL streams whole segments of 16 MB, and a timeline's first segment repeats its parent's WAL up to the fork.
That broke the model twice: a standby [acknowledged WAL after a gap](bugs/dependency-2-acknowledgement-beyond-a-gap.md), and its prefix [shrank](bugs/dependency-3-stop-during-timeline-switch.md) while it received the repeated part.

## What PostgreSQL does

This is from `xlogrecovery.c` and `walreceiverfuncs.c`.

- `WaitForWALToBecomeAvailable` takes the timeline from the start of the record that it reads, and the position from the page that it needs. `RequestXLogStreaming` rounds that position down to its segment.
  So streaming starts after the fork only if the record starts at the fork, and the page is in a later segment.
- `XLogPageRead` repeats by itself when the first page of a segment is missing or invalid. An invalid page elsewhere fails the record, and the replay returns to its start.
- A standby that is behind the fork gets the parent timeline exactly up to the fork, so it receives no incomplete record from the new primary.
- `XLogFileReadAnyTLI` opens the newest timeline's file that exists, and never falls back to the parent's.

So there are two unsafe states: the replay is at the fork and the parent's segment is full, or the child's first segment is incomplete.

## Options

Only the chosen ones were built.

| For the gap | Verdict |
|---|---|
| Restart at the fork if the segment is full, with the child's first segment and history file in place | Chosen. The files are those that a promotion writes, and the replay then waits at the fork. |
| Restart at every attachment | No simpler, because the files are needed too. Every failover would wait for a shutdown and a replay since the last checkpoint. |
| Zero the incomplete record in the parent's segment | That file may already be in the WAL archive, where all nodes must store the same content. |
| Write a false page header into the next segment, so that the running server fails the record | It needs no restart, but depends on the reader's internals. |
| Take the synchronous name only after a replayed record of the new timeline | A new name needs a new connection, which receives the segment again, in every failover. It does not end the PANIC. |

| For the incomplete segment | Verdict |
|---|---|
| Complete it from the parent before a start | Chosen. It only replaces zeros, so it can be interrupted and cannot destroy a commit, even if the parent's file is damaged. |
| Remove it if the replay fails | The replay can also succeed, with a shorter WAL. A wrong removal would lose commits. |
| Always create it before the attachment | A standby that is behind the fork lacks the parent's WAL for that. |

Whether the segment is full is read from the address in the header of its last page. `pg_last_wal_receive_lsn()` was the first idea, but it is null after a start, and a returning primary has the same incomplete record.
A WAL that ends in that page without an incomplete record causes a needless restart, in one of 2,048 failovers.

## The sweep

`benchmarks/ledger_timeline_sweep.py` ends the primary cleanly, inside a record, or inside a record at a segment's boundary. The last two are exact: during a transaction, the WAL writer flushes only whole pages of a record.
The first version omitted the transaction. The statement's end then flushed the rest 10 ms later, and on a busy machine the harness repeated that race for up to 45 s.
It then kills or stops the promoted node, the follower, both, or the returning primary at each step, and checks the deposits, the audit and the logs.

All runs shared four cores with other tests.

| Code | PostgreSQL 15 | PostgreSQL 18 |
|---|---|---|
| The two fixes above | 144 of 144 trials passed | 144 of 144 |
| With the transaction in the harness | Stopped by [storage-2](bugs/storage-2-vacuum-counted-as-aborted.md) | The same |
| With that bug's first fix | 128 passed, and then it stopped again | 144 of 144 |
| With its second fix | 144 of 144, in each of two runs | 144 of 144 |

Release 0.6.0 failed both trials that it was given: one failover took 24 s and a clone, and the other had not recovered when it was ended after 100 s.

In the first runs, the time from the primary's crash to the first deposit had a median of 0.28 s (0.19 to 0.75 s) if the WAL ended inside a record, and of 0.46 s (0.34 to 1.13 s) at a segment's boundary.
Those standbys had just made a checkpoint. Under load, the restart also writes the dirty buffers and replays the WAL since the last checkpoint, which was not measured.
