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
