# Ledger transactions: rules in Python, optimistic commits, shards

## The problem
The target is 16,000 reservations and settlements per second at a p99 of 100 ms, with one wallet taking 20%. Earlier
prototypes reached 34,000/s with a SQL function, and showed that hot wallets serialize writers, so one writer that merges
all batches beats many. But rules in SQL would have to be written again for SQLite and for the simulator. The plan was
rules in Python behind one lock, which nobody had measured.

All figures below are from a 32-vCPU machine that other jobs kept busy, with 1 million wallets and 20 million receipts.
The same code varied by a factor of two with that load, so differences under about 20% mean little.

## Attempt 1: one locked transaction, 9,000/s
`BEGIN`, a lock, five loads, the rules, four stores, `COMMIT`. It completed 9,076/s and 8,212/s. Per operation, in
batches of 400:

| Step | µs |
|---|---|
| Decoding, collecting keys, **the rules (6)** | 13 |
| Loading receipts, wallets, idempotency keys, earnings, revocations | 8 + 14 + 20 + 7 + 2 |
| Storing wallets, receipts, earnings | 15 + 31 + 7 |
| Lock, commit and the rest | 14 |
| Total, of which Python's CPU is 40 | 131 |

**The wrong guess was that Python's rules would be the cost.** They are 5%. A profile of the backend is mostly B-tree
descents and buffer lookups (`_bt_compare` 16%, `hash_search_with_hash_value` 11%): cache misses in large indexes. The
prototype had 8-byte ids, no idempotency keys, and settled each receipt while its page was still hot. A SQL function would
make the same probes in one backend, so it would keep about 90 of the 131 µs. It was not built, nor was a cache across
transactions, which would remove some loads and no store. The probes had to run on several cores.

## Attempt 2: what each change gained

| Change | Batch of 400, µs per operation | Batch of 6, ms |
|---|---|---|
| Attempt 1 | 131 (Python 40) | 6.3 |
| Two statements instead of 13; earnings as increments | 134 (Python 36), on a busier machine | 4.4 |
| Rows sent as one array of rows, not an array per column | 104 (Python 29) | 3.1 |
| Four shards in parallel, without the previous row | 73 and 76 | |
| Four shards in parallel, with it | 53 and 58 | |

- **Two statements.** One loads everything from one snapshot. The other stores everything and commits, and fails if the
  shard's version has changed. It also improved failure handling: a paused service holds no lock, and the version update
  writes WAL, so even a read or a repeat waits for the standbys.
- **Arrays of rows.** asyncpg checks every array element against abstract base classes, which was half of its encoding time.
- **Shards.** Operations on different wallets share only workers' earnings and the revenue. Those became a row per
  connection and per shard, summed on reading. A batch is split by wallet and its parts run on up to four connections.
  Rare operations take all shards. The rules did not change.
- **Eight shards packed into two to four transactions**, so that a hot shard runs alone and a medium batch pays for two
  transactions. Alternating with four fixed shards gave 56, 76 and 117 µs against 58, 58 and 95 while the machine's load
  rose, so **no gain was shown**. It stayed because it halves the number of transactions at the peak.
- **Small batches wait 30 ms longer.** At 800 operations/s, service and database went from 0.41 to 0.21 cores (the first
  run had a busier machine), and p99 from 49 to 77 ms. That delay is only on a stream's first token.

## Result with one process: the rate is met, the latency is not
16,000/s was sustained in all seven runs of this design, three of them with two synchronous standbys. The best p99 was
104 ms, at a load average of 13; the others were 269 to 409 ms. The maximum was 16,400/s, and 13,700/s with standbys, both on
a saturated machine.

The service's thread was then the limit, at 0.8 cores, and its profile was flat: asyncpg's encoding and sending 26%, the event
loop and row decoding 20%, validation 7%, replies 6%.

## Attempt 3: writer processes, p99 of 75 ms
The service still decodes, batches and splits. It sends each group of shards but one to a forked child, which runs the same
rules on its own connection. The clients, the link protocol and the schema did not change. Old and new alternated on one
database, in runs of 15 s without standbys; only the last run was audited.

| Design | 8,000/s: p50/p99 ms, service cores | 16,000/s | More |
|---|---|---|---|
| One process, four connections | 38/102, 0.53 | 44/129, 50/112, 76/158; 0.79 | Maximum 18,500/s |
| Five children | 39/67, 0.80 | 40/79, 39/64; 1.31 | 24,000/s at 57/119 |
| The same, 96 operations per transaction instead of 64 | 48/98, 0.64 | 46/94; 1.15 | |
| **Four children and the service** | 38/68, 0.66 | 38/76, 40/74; 1.18 | Maximum 26,200/s |

With two synchronous standbys and only 2 million receipts, one run at 16,000/s gave 43/80 ms, against 59/132 ms with one process.

That did not hold on 8-core machines with one disk for all three databases and 5 million receipts: p99 was 144-170 ms in
six runs (195-271 ms with one process), against 56-86 ms without standbys. A stopped child would also have blocked the service
for ever, so a response now has a timeout of 14 s.

The cost is 0.13 cores at the peak. A batch under 128 operations never leaves the service, so low load and the probes of a
failover take the same path as before. Two defects of the five-children version were found by reading it, not by a test:

- A child reconnected only after its own error. After a failover that leaves connections half-open, each idle child would
  have cost another 5 s timeout. Now every child reconnects after any error.
- The service's own connection was idle under load. Had a retention pass closed it, scans would have failed until the next
  small batch. Now the service commits one group of every batch, which also saved a process and some CPU.

Not built: two services with half of the shards each, because clients would have to route by shard and fail over twice;
and independent pipelines or cheaper encoding in one process, because they leave one thread near saturation.

## An answer must not reveal an unreplicated commit
With synchronous replication, a commit becomes visible without a standby if its wait is cancelled or the server restarts.
And a cancelled `COMMIT` returns success, with only a warning. So every transaction writes WAL, scans included, and any
warning during a commit counts as an unknown outcome. The tests create exactly such a commit and require silence.

## The client
A timeout that abandons the active service would turn a slow commit, such as one waiting for a dead standby, into a longer
outage. So after 0.4 s the client probes the others and keeps waiting; the first to commit wins. **That missed a case:** it
never gave up a link, trusting TCP's timeout. A test with a stalled proxy, which acknowledges bytes and forwards nothing,
left a router without a ledger for good. A link that is silent for 6 s is now replaced.

Every response carries the number of revocations, so routers fetch them only when it changes, and never poll.

## Every run

```sh
chrt --rr 1 python -m benchmarks.ledger_throughput DIR --rates 8000 16000 16000 16000 24000 32000 --seconds 15 [--standbys 2]
```

The load is open-loop, from 64 clients, over 1,000,000 wallets of which one takes 20%. At least 20 million receipts are
stored, in 168 partitions. Every reservation has a new idempotency key and settles 10 to 20 s later. The benchmark ends with an
audit and compares the wallets with what the clients settled.

Each row is from two 8-core AMD EPYC virtual machines with PostgreSQL 18 and Python 3.11. The clients, the service and
all databases shared one machine and one disk, which held only 5 million receipts per copy in the runs with standbys. Each
cell lists every run of 15 s. The service's cores include its writer processes.

| Operations/s | Synchronous standbys | p50, ms | p99, ms | Service, cores | Primary, cores | Each standby, cores |
|---|---|---|---|---|---|---|
| 8,000 (the peak) | 0 | 36 to 42 | 68, 89 | 0.6 | 0.9 | |
| 16,000 | 0 | 37 to 45 | 56, 57, 59, 59, 72, 86 | 1.2 | 1.7 | |
| 24,000 | 0 | 45 to 91 | 81, 156 | 1.4 | 2.2 | |
| Maximum: 26,500 and 29,300 | 0 | | | 1.3 | 2.3 | |
| 8,000 | 2 | 39 to 40 | 127, 135 | 0.7 | 1.0 | 0.24 |
| 16,000 | 2 | 41 to 46 | 144, 151, 151, 160, 169, 170 | 1.2 | 1.9 | 0.36 |
| Maximum: 23,100 and 24,000 | 2 | | | 1.3 | 2.1 | 0.5 |

At twice the peak, p99 is within the goal of 100 ms without standbys, and above it with them. These runs used
schema 1. Schema 2 [measured](ledger-schema-2.md#cost) the same at 16,000 operations/s, and 11% less at the
maximum. The next table is from a 32-core machine that other jobs shared.

| Other work | Measured |
|---|---|
| One operation on an idle SQLite ledger | 5 ms |
| SQLite service at 2,000 operations/s | 0.21 cores |
| Creating 1,000,000 funded wallets | 16 s (SQLite), 22 s (PostgreSQL) |
| Audit of 20 to 23 million receipts | 17 to 27 s |
| `volunteer self-dealing` | 200,000 receipts/s; for a day of the peak, run it on a restored backup |
| `receipt list --worker-id` without a match | 7 to 10 million receipts/s |
| Migration to schema 2, with 1,000,000 deposits | 3 to 4 s, during which new requests wait |
| Export | 24,000 receipts/s |
| Deleting an hour of 12 million receipts | 34 s; the slowest concurrent batch took 150 ms |

An audit or a `pg_dump` blocks no write, but holds a snapshot, so writes slow down the longer it runs. During a 27 s audit
at about the peak, the median batch went from 19 to 25 ms. In a run where the audit had real-time priority too, p99 was
863 ms. A week of the peak is 2.4 billion receipts, which was not tested; at that size, audit a restored backup.

## Headroom during a checkpoint

After a checkpoint had [slowed the peak's ledger](ledger-overload.md), we traded latency for CPU. The figures above precede this change.
`--rates 8000 --clients 96 --receipts 1000000 --seconds 15 --checkpoint` ran without standbys or TLS, on six cores of a quiet machine.
The first row alternated three times with the others, which ran side by side. Cells are medians, with the range of the cores.

| Design | Service and primary, cores | p50 / p99, ms | WAL, MB/s |
|---|---|---|---|
| A batch every 20 ms, split from 64 operations per transaction | 1.31 (1.27-1.46) | 34 / 81 | 11.4 |
| **Every 50 ms, from 128** | 1.12 (1.03-1.15) | 64 / 104 | 11.4 |
| And clients send every 50 instead of 20 ms | 1.08 (0.99-1.09) | 81 / 127 | 11.4 |
| The third row, from 64 | 1.21 (1.11-1.22) | 78 / 124 | 11.3 |
| The third row, with zstd instead of lz4 | 1.15 (1.06-1.16) | 82 / 128 | 10.0 |
| The third row, with `wal_init_zero` off | 1.06 (1.00-1.09) | 80 / 125 | 11.4 |

The WAL was not reduced. Without a checkpoint it is 6.5 MB/s. Wallets and idempotency keys are written at random, so each operation soon after
one can log a whole page. Rarer checkpoints would only postpone that burst, and lengthen a crash recovery. The backends' profile is still
B-tree descents and buffer lookups. Updating rows by their physical address would save three of a request's eleven descents, and was not built.

Three idle nodes took 0.27 cores: 0.11 in etcd, 0.07 in the supervisors, 0.03 in Patroni, and 0.03 for asking each standby 20 times a second
whether it was promoted. A service now asks that often only while clients search for the primary, which left 0.25, in one pair of runs on a busy machine.
