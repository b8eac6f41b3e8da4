# The ledger as a log

## The problem
With [two copies of every row](ledger-mirror.md), each operation updates random pages of tables and indexes twice. PostgreSQL ended at 15,000 operations/s,
its primary needed two cores for the peak's 8,000, and SQLite ended at 4,500. A receipt took 780 bytes. A prototype with its state in memory and one row for each batch had done
48,000/s. It had no snapshots, lists, retention or rare operations, and its indexes would have taken 7 to 15 GB.

## Options
Only the last row was built, so the other verdicts are estimates.

| Design | Verdict |
|---|---|
| The prototype, with a forked snapshot | A fork of 3 GB pauses the writer, and reference counts then copy most of its memory. Transfers and deletions are kept forever, so memory has no bound. |
| The tables as the snapshot, written behind the log | With 10 million wallets in even use, few writes coalesce. It keeps most of the cost. |
| A local key-value store that the log feeds | A new node still needs a snapshot, and that store's pages need their own protection. |
| Every row in pages, under a tree of hashes | Transfers need two indexes and grow forever, which is what SQL does well. It replaces about 200 lines of statements by more, and needs its own repair. |
| **Wallets, receipts and earnings in pages, and the rare rows in their tables** | Chosen. The mirror, its repair, the backups and the rules stay as they are. |

## The design
**Pages and batches.** A page is a dictionary of encoded rows, and one compressed row in the database. A batch is a list of new values, so a replay needs no rules. The cache changes
only after a commit, so an error leaves nothing to undo. The version in `totals` still fences a second service, and the hash chain tells a service that its database was restored.

**No snapshot.** Each batch also stores the pages that have been dirty longest, in proportion to its own size. So the log's length follows the size of the state, and no batch is much
slower than the next. A stored page names the last batch that it includes. A replay skips what a page already has, and so may start while another service writes.

**Indexes.** A page of receipts is 256 consecutive streams of one segment, so a receipt needs no index. Idempotency keys and keyless groups have 16 bytes each in 2^20 rows, and expired
entries are dropped when a row next grows. Each hour has an index from wallets to pages. Revocations, and a mark for each group with a retry, are in pages as well as in their tables, so that a
reservation or settlement runs no query of its own.

**Scans** run on the writer's event loop, one page at a time, because another process would have to replay the log first. The audit sees one state through an undo log, and keeps a hashed sum for each
bucket of wallets instead of 10 million sums. Its second pass names the wallets of a bucket that is not zero.

**Damage.** The two new tables are mirrored like the others. A repair rewrites a whole table, which for a week of the peak would take hours, so PostgreSQL spreads the pages over 32.
Retention replaces each page by an empty one before it deletes the hour, because a repair takes the union of both copies and would bring a deleted page back.

**The switch** creates the tables and renames one column of `totals`. Every transaction of every release names that column, so no service can use the old tables afterwards, even one that was paused. It is no numbered migration,
because on SQLite that rewrites a whole file, and on PostgreSQL it must give way to a running `pg_dump`. The old tables then serve every miss, and old receipts are settled where they are.

**Later fields.** Rows are arrays with defaults at the end, so a receipt's own token count, its prices or a key's budget need no migration. `ReceiptRecord` is also the row of the old table, whose statements must then take only its first 15 fields.
Sums by key, model or hour are a new prefix of pages, incremented as the earnings are.

## Results
All machines were shared. On the first, an AMD EPYC with 32 cores, six benchmarks ran side by side, each on its own cores. On the second, a Xeon at load averages of 16 to 60, Python ran about three times slower than usual.
The runs on the first stored 1.5 bytes of pages for each byte of the log instead of today's 2.5. Its throughput runs also numbered the streams across segments, which left only 24 receipts in a page.

`python -m benchmarks.ledger_throughput DIR --rates 8000 30000 --seconds 10 --standbys 2 --checkpoint`, with `--log` or `--receipts 0`, on the first machine. It has 1 million wallets, and all processes share four cores.

| | Tables, before | Log | Tables, after |
|---|---|---|---|
| p50 / p99 at 8,000 operations/s, ms | 228 / 398 | 80 / 127 | 86 / 428 |
| Cores of the service, the primary, and each standby with its service | 0.62, 1.44, 0.33 | 0.72, 0.16, 0.18 | 0.57, 1.11, 0.22 |
| WAL, MB/s | 17.6 | 4.5 | 19.3 |
| Completed of 30,000 offered | 9,479 | 19,808 | 15,222 |

Three runs of each were planned. The first run of the other group, one of the log, had not ended after 640 s, and its output was lost. The likely cause is [a race in the benchmark](#the-run-that-did-not-end). Four smaller repeats on the second machine ended with balanced audits.
Another run of the log completed 15,995 of 24,000 without standbys. On the second machine, without standbys, the log took 1.0 cores at the peak and the tables 2.0, at a p99 of 162 and 177 ms.

`python -m benchmarks.ledger_batches DIR` on the first machine gives SQLite's CPU time for each operation in µs, in three alternating runs:

| Workload | Tables | Log |
|---|---|---|
| Idempotency keys, batches of 10 | 348, 299, 347 | 181, 174, 228 |
| Idempotency keys, batches of 400 | 171, 181, 189 | 44, 50, 49 |
| Keyless requests, batches of 200 | 194, 190, 189 | 60, 57, 56 |
| Identical retries, batches of 200 | 421, 401, 418 | 343, 278, 346 |

The last row includes the faster rule for retries. By itself, in one run on the second machine, that took the tables from 1,057 to 417 µs and the log from 914 to 322.

| Target, with 10 million wallets | Measured |
|---|---|
| 40,000 operations/s at a p99 of 200 ms, for ten minutes | **Missed.** The first machine served 8,000 for two minutes at a p99 of 131 ms, without standbys and with every list run once. The second ended at 10,000, with one standby. |
| Half of 0.4.0's 390 bytes for each receipt | 66 bytes in a page and 7 in the index by wallet, so about 155 for both copies with PostgreSQL's overhead. The log itself took another 0.7 GB. |
| 4 GB of memory | 2.57 GB after 3.6 million receipts. Two hours of keys should make that about 3.3 GB, which was not run. |
| A cold start in 60 s | **Not shown.** On the second machine it took 41 s of CPU time, and 72 and 77 s in all, while other work had priority. With the ratio of 1.5, two starts took 67 and 101 s. |
| A takeover within 1 s | 0.29 s from the promotion to the first answer, in one run at 4,000 operations/s. In an overload it took 2.4 s. |

Lists took 0.04 to 0.6 s in that run at 8,000 operations/s, soon after its start. The export, the deletion and the repair of an hour of the peak were not measured.

`python -m benchmarks.page_faults.sweep DIR TARGET --log` gave no wrong answer and no lasting error. The catalogs were not swept, and `pg_xact` only in the tests' sample.

| Pages | Trials | Repaired | No effect |
|---|---|---|---|
| SQLite's files, all | 456 | 443 | 13 |
| SQLite's WAL, all | 840 | 694 | 146 |
| PostgreSQL's tables, indexes and TOAST, a sample | 480 | 250 | 230 |

The log has the mirror's limit. When a test made a row unreadable in one copy and zeroed **the same row** in the other, the repair took the zeroed copy for an intact one, and the service
answered without that batch or page. A stored page holds hundreds of wallets or receipts, and the first page of a table can hold all of the log, so such a double fault now loses more than it did. Both have since [become errors](bugs/pages-7-page-lost-in-both-copies.md).

Of eight defects that we put into the log's code, the first tests found five. The other three now fail a test too.

## Receipts by column
With a price, a user and a diagnosis, a receipt took 92 bytes in its page. That is about 218 on disk, and misses half of 0.4.0's 390. These are 71,000 receipts of the benchmark, in their 300 pages:

| Encoding | Bytes for each receipt |
|---|---|
| Rows, at zstd's levels 1, 3 and 9 | 92.1, 90.8, 90.2 |
| Columns in one block | 86.0 |
| **Columns, with a new block after each 2,000 bytes** | **78.0** |
| The same at level 3 | 77.4 |
| Rows, and the chosen columns, with a random key id for each wallet and random token counts | 107.9, 88.7 |

A block has one Huffman table, so random digests and decimal digits had shared one. A compiled loop transposes the page's MessagePack elements without decoding them. That costs about 1 µs for each stored receipt, and 0.8 for each one that a scan reads.
A page whose rows differ in their number of fields is stored by row. Dropping the two digests after two hours would save 35 bytes, but each page would have to pass through the log again.

In a run of 14 minutes with 1 million wallets, both copies of `pages` grew by 431 MB while the stored receipts went from 1.0 to 2.9 million. The payloads of one copy grew by 192 MB, so PostgreSQL adds 12%.
Receipts and their index by wallet were 83 bytes each of that, which gives **187 bytes on disk**, or about 210 with varied key ids and token counts. The rest was mostly the index of idempotency keys, which stops growing after two hours. With it, the files grew by 222 bytes for each receipt.
Both copies of `batches` levelled off at 0.6 GB, and grew to 1.0 GB when other work slowed the service, probably because at least 1,200 batches are kept.

## The run that did not end
The benchmark's primary had neither a replication slot nor `wal_keep_size`. The base backup of the second standby switches the WAL segment and runs a checkpoint, which removes the segment that the first standby
is about to stream. That standby then never becomes synchronous, and `require_standbys` waited for it without a timeout. The race does not depend on the log. A ledger node keeps 4 GB of WAL, and clones a standby that is further behind.
The benchmark now keeps as much, and the wait fails after 120 s. **The lost output cannot confirm that this was the cause.**

All these runs were on the second machine. The full runs used the command above with `--log`, two at a time, each on four cores of which they shared one.

| Experiment | Result |
|---|---|
| Two full runs, before the fix | Both ended with balanced audits, after 249 and 250 s. In one, the first standby logged `requested WAL segment ... has already been removed` 45 ms after it began to stream, and recovered because it already had that segment's last record. |
| 39 set-ups of two standbys with a nearly empty database, before the fix | None hung. |
| 1,000 wallets, the first standby's WAL receiver stopped for 2 s, and one commit between the base backups | Before the fix, the standby repeated that error until we killed the run after 73 s. With the fix, the run ended with a balanced audit. |
| Two full runs, after the fix | Both ended with balanced audits, after 298 and 300 s. |
| SIGTERM to the services of a primary and of a standby under load, 42 times, in half of them while commits waited for a missing standby | All exited within 0.26 s. |

Saturation did not hang either. The four full runs completed 8,600 to 9,700 of the 30,000 operations/s offered, and answered the backlog with a worst latency of 61 to 74 s.
At 8,000 operations/s, the first pair had a p99 of 149 and 159 ms, and the second of 2.5 and 2.9 s while the SIGTERM test shared a core with it. The cost of `wal_keep_size` by itself was not measured.

## What it deletes
Nothing yet, because services of 0.5.0 need the tables until the cluster version is 2. The log adds 1,400 lines. Once no supported release writes to the tables, the writer processes, the shards, the SQL that writes wallets and
earnings, and the SQL of the audit and of the self-dealing report can go, about 500 lines. The hourly tables and their merging, 200 more, can go once old receipts are imported too. So the log is more code than the tables were.

## Wrong guesses and failures
- **We expected the storage to add 9 µs to the rules' 12.** It costs about twice as much as decoding and the rules together. The profile is flat: a quarter is cache misses in dictionaries, and the rest is
  encoding, decoding and locating each row in Python. The prototype kept live objects and had no index by wallet. Huge pages (`PYTHONMALLOC=malloc` with `glibc.malloc.hugetlb=1`) showed no gain in one noisy pair of runs.
- **One thread is the limit.** On a machine whose other work slowed Python threefold, the log ended at 9,600 operations/s and the tables, with their five writers, at 12,500.
- **A scan that only yielded to the event loop** ran a step between any two of a transaction. An audit at 16,000 operations/s made the service fall behind for minutes. Now a scan also waits for the running transaction.
- **Identical retries were slow in the rules, not in the storage.** The log alone took them from 1,060 to 910 µs. Sorting in C instead of three heaps, and stopping early, gave the rest.
- **A client that repeats a scan sends no heartbeat,** so a service never noticed that the scan's damage had closed its storage. A failed scan now starts a batch.
- **Only bytes earned the credit to store pages.** In an independent test, 100,000 close reports each created a page with one row, so the log and the memory grew without bound. A new page now earns its fixed cost.
- Reading the code found two more. A cache that was discarded during the retention could have made a page look exported, and a standby of a restored dump would have reported its foreign record of commits as damage.

## Not built
Pages in buffers with compiled loops [came later](ledger-throughput.md).

- Overlapping a batch's rules with the previous commit. The saturated service is idle for 15% of the time.
- A repair of single pages, and an import of old receipts.
