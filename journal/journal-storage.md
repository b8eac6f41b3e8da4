# Journal storage: one hand-written log per process

## Problem
At peak a process makes 36 KB durable every 10 ms: its own entry and those of two other leaders. The whole router has
about 10 µs of CPU per token at 37,000 tokens/s. Our rule is to prefer an embedded store if it costs under 10% more CPU.

## Stores
`benchmarks/journal_stores.py`: that pattern on a writer thread for 31 s, with a checksum per entry, and segments of
12 MB deleted later. Three alternating runs on a shared 32-vCPU EPYC guest (load average 20 to 40), ext4 on virtio. CPU
is the whole process's, including the thread handoff.

| Store | µs per token | Write p99, ms | Longest write, ms |
|---|---|---|---|
| Our log | 1.83, 2.00, 2.07 | 8.0, 6.7, 9.0 | 51, 66, 73 |
| LMDB | 2.30, 2.45, 2.09 | 8.0, 13.0, 20.4 | 53, 75, 73 |
| SQLite (WAL, 16 KiB pages) | 2.61, 2.72, 3.07 | 11.6, 10.5, 9.2 | 189, 230, 216 |
| SQLite with `secure_delete` | 2.66, 2.95, 2.98 | 10.6, 11.8, 9.0 | 273, 325, 272 |

A first version of the benchmark, with 3.6 MB segments and no checksums for the stores, gave 2.02-2.16 for the log,
2.10-2.25 for LMDB and 2.51-2.74 for SQLite.

We expected the stores to cost twice as much. They do not: LMDB costs 16% more than the log and SQLite 42%, which is
3% and 8% of the router's budget. Measured against the storage path, neither passes the rule; measured against the
whole router, both do. CPU alone does not decide it. These did:

- **Deletion blocks commits.** Both stores have one writer. SQLite's longest write was three to five times the log's
  with segments a quarter of the real size, and all three members delete a segment at the same moment, so the quorum
  does not hide it. The log unlinks files on another thread.
- **Damage must stay local.** Neither store checksums its pages. A corrupt inner page takes all segments with it, and
  LMDB trusts its mapped pages. The log loses one segment's suffix, or the rest of one 16 MiB file.
- **Prompts must leave the files.** LMDB leaves deleted values in free pages until they are reused.
- **The simulator runs the real format.** Storage is four file operations, so torn writes and bit flips go through
  the production parser.

The price is about 400 lines (`records.py`, `write_ahead_log.py`, `file_storage.py`).

## How to write
One `pwrite` of 36 KiB with `O_DSYNC`, 600 times, three runs; µs of CPU per write, including 47 for the sleep between
writes and the share of the preparation.

| File | CPU | p50, ms |
|---|---|---|
| Appending | 301-388 | 0.63-0.75 |
| `posix_fallocate` (chosen) | 290-314 | 0.62-0.69 |
| Filled with zeros first | 269-302 | 0.47-0.51 |
| `posix_fallocate`, `O_DIRECT` | 247-257 | 0.49-0.54 |
| Filled with zeros, `O_DIRECT` | 210-255 | 0.42-0.50 |

The best variant saves about 0.2 µs per token. Zero filling doubles the bytes written, and `O_DIRECT` gives up the page
cache that serves catch-up reads, so neither is used. `O_DSYNC` makes write and sync one system call, and the writer
thread has to win the GIL back after every call.

Preallocation was [later removed](compaction.md#decisions), and so were the catch-up reads.

## Other choices
- **Two writer threads, not one.** Archives and deletions have their own queue. Otherwise all three members would delay
  their log by the same archive write at the same moment.
- **Archives are written durably every second,** not unsynced with one sync at the close. That avoids a 21 MB burst, and
  a failed sync cannot drop pages that we no longer hold. The thread costs 0.2% of a core at peak.
- **No commit index and no vote on disk.** A restarted member is recovering: it learns the commit index from a leader
  and votes only above its durable term.
- **Each record names its predecessor's term.** Replay then works like an append from a leader, and whatever records
  are missing, the result is a prefix of some leader's log. That is exactly the rollback that the model checker covered.
- **No search for the next record after a corrupt header.** Payloads hold users' text, which could contain a forged record.
- **The startup scan blocks and verifies everything** (1.5 s for 1.4 GB from the page cache). A scan of headers alone
  would let a member claim a torn entry in an election.
- **Archives are repaired item by item,** not copied as files. Two members with different corrupt items repair each
  other, and a member that missed only the end fetches only the end.
- **Files stay open.** The first version opened a file for each read. Running out of descriptors would then either stop
  the process or look like corruption, on several members at once.

## A read error is not corruption
Reads used to return no bytes after an I/O error, so the checksum failed and the item counted as lost. The audit scenario
`progress.only_copy_is_briefly_unreadable` turned that into a real loss: one member lagged, one returned with an empty
disk, and the third had `EIO` for 14 s. Its snapshot manifest listed intact items as missing, the followers recovered
without them, and it then dropped the only copy.

A failed read now has its own result. The item stays present, so followers wait for it, and each request and scrubber pass
reads it again. Ignoring the error would have been simpler, but a bad sector would then never be repaired, so the item is
also fetched until a read or a peer supplies it. `pread` returns a short result if only a later page fails, so it is
repeated until the end of the file. The startup scan had the same defect, and deleted a snapshot or an archive after one
failed read. It now refuses to start, as it does for an unreadable vocabulary. The cost is availability: a transfer waits
for as long as the only copy is unreadable, and a bad sector that the startup scan reads needs an operator.

## Cost
At peak, by thread CPU time in one run on the busy machine: 6.1% of a core in the journal's calls (3.7 receiving and
decoding, 1.4 `flush`, 0.7 completions, 0.3 timers) and 4.2% in the writer threads, together 2.8 µs per token. Sockets
are not included. With 33 idle segments, heartbeats and timers take 0.8%. They share one timer, so each peer gets one
frame; a separate heartbeat protocol per peer could save at most that, and was not built.
