# Damaged pages of the ledger

## The problem
PostgreSQL takes a page of zeros for an unused one, and a stale page has a valid checksum. Testers lost wallets
([pages-1](bugs/pages-1-zeroed-page-is-cloned.md)) and a revocation ([zeros-1](bugs/zeros-1-replication-copies-loss.md)) that way. Replication
then copied the loss to both standbys, so three nodes were no better than one. A sweep over all pages showed that it was a
whole class, and that SQLite, which has no checksums at all, was worse. See [the results](#results).

## Options
The figures of this table are from prototypes.

| Option | Result |
|---|---|
| `verify_heapam`, `bt_index_parent_check`, `pg_check_visible` | None reported a zeroed heap page. |
| An index-only count against a heap count | Both gave 1,808 of 2,000 rows on a recently changed page. |
| `vacuum_truncate=off` with `wal_consistency_checking=all` | One insert reused the page, and the standby lost 192 rows without an error. 4.4 KB of WAL per row. |
| Scrubbing, delayed replay, reading a standby too | Not built. Each races with the next query or reuse. |
| Counts, dense ids or hashes of groups of rows | Not built. They repair nothing, and each lookup must read its whole group. |
| btrfs | Zeroed and stale blocks gave an I/O error, for 7% more CPU in PostgreSQL. Not possible on a managed database, so only recommended. |
| **A second copy of every table** | No wrong answer in 452 trials, against 81 in 228. Chosen. |

## PostgreSQL
The schema `mirror` has the same tables. A load reads both copies in one statement, and a store writes both and compares the
returned rows. Scans run twice in one snapshot. Nothing commits on a difference, so damage can only remove a row or bring an
earlier version back, and the version with the newest `xmin` is right. The repair is an ordinary transaction, which replication copies.

- **Later changes cannot forget it.** Each migration after the sixth runs in both schemas. The table names come from the scripts,
  and the primary keys from the catalog. Tests compare the two schemas, and count each statement's references to both.
- **The migration** creates the empty schema, and then copies 16 MiB per transaction. One transaction would need more locks than an old
  ledger with 900 tables has. Serving during the copy was not built: every statement would need a bound on what to compare.
- **A repair** rewrites only the tables that the failed statement names, or the hour of its receipts. It runs in the service, because a
  writer process is ended after 14 s. An error that names no table starts the comparison of all tables, beside the writer. The prototype
  repaired everything then, which at the peak would have stopped the ledger for hours after any internal error.
- **Retention.** The prototype deleted in each copy without comparing. On a damaged hour it would have stored two different sums with
  the same `xmin`, and then dropped the evidence. Now those writes are compared before the drop. A repair leaves out merged receipts whose hour
  is deleted. Two versions of the same age are not repaired at all.
- **The clone's check for zeroed pages stays.** It covers the catalogs, and a page that the primary still has intact in its cache.

### `pg_xact`
Both copies of a row have the same transaction id, so one zeroed page of `pg_xact` hides both. PostgreSQL then marks them as aborted, and
replicates that.

| Option | Verdict |
|---|---|
| A counter or chain row in each transaction | The next load sets that row's hint bits, so it survives while the rarely read rows vanish. Where it does not, it vanishes with them. |
| Reading each written row back, to set its hint bits | Standbys and crash recovery do not get those bits. |
| Comparing with a standby | Not possible on one server, or after the other node has failed. |
| The mirror in a subtransaction | Its status is in the same byte or the next. |
| Early freezing alone | It shortens the exposure, but detects nothing. |
| **Our own record of commits, with early freezing** | Chosen. It detects, and the node fails over. |

The newest record is a sequence's value, the only thing that SQL can store independently of `pg_xact`. Each store advances it. The first
version recorded only each block's last commit. That finds a zeroed or stale block, but not a flipped bit, and its sweep missed this because it flipped
random bits, nearly all of other transactions. Now the record also counts each block's aborted transactions, and the sweep flips the bits of
the workload's commits. Counting takes too long for each load, so it runs at each connection and every 10 minutes. In between, the check of
the last commits keeps those pages in PostgreSQL's cache. The first version also read `totals` before any repair, so a damaged `totals` was never repaired.

### The catalogs
We expected only errors there. But a stale page of `pg_inherits_parent_index` hid the same partition in both copies, and its receipts
were reported as absent. Each load now compares the number of attached tables with `partitions`.

## SQLite
| Option | Verdict |
|---|---|
| Mirror tables in the same file | They share the free list and the WAL, whose damaged frame drops all later commits. There is no `xmin` to select a version. |
| A checksum in each row | It misses an absent or stale row. |
| Page checksums in a VFS | Python's `sqlite3` cannot load one of its own, and a stale page would pass. |
| **Two files, each with a digest of its rows** | Chosen. The other options were not built. |

Every statement runs on both files. Temporary triggers add the hash of each changed row to the file's digest, so a blind update of a
stale row shows before the commit. The right file is the newer of those whose content matches their digest, and it is copied over the other.
SQLite cannot commit two WAL databases atomically. So the first file stores the transaction's statements, and a restart repeats them in the second.
Otherwise every crash between the two commits would cost a rewrite of the whole file.

## Two faults
The sweep damages one page at a time, and we took "the repair is right" from it. An independent tester (a model) damaged both copies in
different rows, and both repairs then destroyed intact data ([pages-3](bugs/pages-3-repair-discards-readable-rows.md),
[pages-4](bugs/pages-4-repair-discards-newer-commits.md)). Each had trusted the copy that raised no error. Now a repair needs evidence that its source is
complete, and otherwise changes nothing. On SQLite that evidence is a third file with the number of commits.

The two databases share the error, the record of suspects and the daily comparison, but not the repair: one selects rows, and the other files.

## Results
`python -m benchmarks.page_faults.sweep` damages each page of a ledger of 90 accounts in turn, on PostgreSQL 18 and SQLite 3.40. Each fault has two trials, in one of
which new rows and a vacuum come first. An error is one that five attempts did not end. The remaining trials had no effect, or were repaired.

| Pages | Fault | 0.4.0: trials | Wrong answers | Errors | Two copies: trials | Wrong answers | Errors | Repairs |
|---|---|---|---|---|---|---|---|---|
| Tables, indexes, maps, sequences | Zeroed | 204 | **37** | 81 | 404 | 0 | 0 | 241 |
| | Stale | 116 | **37** | 4 | 232 | 0 | 0 | 93 |
| | Flipped bit | 204 | 0 | 120 | 404 | 0 | 0 | 253 |
| `pg_xact` | Zeroed | 12 | **8** | 2 | 12 | 0 | 12 | |
| | Stale | 22 | **16** | 2 | 22 | 0 | 22 | |
| | Flipped bit | 16 | **12** | 2 | 16 | 0 | 16 | |
| Catalogs | All three | Not run | | | 708 | 0 | 451 | |
| SQLite's files | Zeroed | 84 | 0 | 82 | 174 | 0 | 0 | 172 |
| | Stale | 42 | **33** | 7 | 88 | 0 | 0 | 88 |
| | Flipped bit | 84 | **33** | 33 | 174 | 0 | 0 | 168 |
| SQLite's WAL | All three | 468 | **468** | 0 | 1,006 | 0 | 0 | 858 |
| **All** | | 1,252 | **644** | | 3,240 | **0** | | |

The sweeps of `pg_xact` and the catalogs preceded the fixes for two faults. The prototype's sweep also met a stale index page that deadlocked a backend; this one did not.

## Cost
Everything ran on four cores of a 32-core machine, load generator included. Other work kept its load average between 20 and 78, so the times are noisy and
probably too high.

`python -m benchmarks.ledger_throughput DIRECTORY --wallets 1000000 --receipts 1000000 --seconds 15 --checkpoint --rates 8000` ran alternately on 09b65384,
the commit before the mirror, and on f230dc67. The last three rounds skipped the benchmark's audits.

| 8,000 operations/s | One copy | Two copies |
|---|---|---|
| Completed per second | 7,989, 8,032, 7,972, 7,976 | 8,007, **6,685**, 8,001, 7,988 |
| p99, ms | 96, 211, 94, 95 | 311, **4,206**, 289, 225 |
| The service's cores | 0.47, 0.51, 0.46, 0.50 | 0.60, 0.52, 0.50, 0.51 |
| The primary's cores | 0.57, 0.69, 0.61, 0.64 | 1.47, 1.62, 1.15, 1.37 |
| WAL, MB/s | 10.7, 15.7, 15.9, 15.9 | 21.6, 31.5, 26.6, 34.0 |
| Completed of 24,000 offered, one run | 23,920 | 15,053 |

**The second round fell behind the peak,** at a load average of 52. The prototype had suggested 40 to 50% more CPU in all, and we measured 54 to 99% more.
A profile of 200 transactions explains it: loads and stores take 2.1 and 2.3 times as long, and the checks of `pg_xact` and the catalogs 0.14 ms of 20.
So only fewer writes can help, as with one log row for each batch.

| Other costs | Measured |
|---|---|
| SQLite, batches of 400 without the service, three alternating runs | 4,200 to 5,300 operations/s and 149 to 165 µs of CPU each, against 11,800 to 13,800 and 59 to 60 µs |
| The same before the third sync, on a less busy machine | 7,000 to 7,100, against 16,400 to 17,400 |
| Migration of 2.3 million receipts and 1 million wallets | 38 and 39 s; the prototype took 2.6 s per million rows |
| Comparison of those tables | 28 and 32 s |
| `ledger audit` of 1 million receipts and wallets | 24 s, against 3.5 s |
| Repair of a partition of 2.3 million receipts, which blocks all writes | 84 s; the prototype took 7.7 s per million rows |

By extrapolation, an hour of the peak takes 8 minutes to repair, and the daily comparison of a week takes 6 hours on one core. The repair reads each copy about
seven times and sorts both. Replacing only the differing rows, after a comparison beside the writer, would be much shorter, and was not built.
