# Where the ledger's time goes, and rows in buffers

## The problem
The aim is 40,000 operations/s on four cores with 10 million wallets, five times the peak. [The log](ledger-log.md) had reached 19,800, and receipts have since gained a price, a user and a diagnosis.
One thread does all the work, so the aim allows 25 µs for each operation, and about 20 for a p99 of 200 ms. **It is still missed, by a factor of about two,** also after the [second round](#second-round).
A cold start took 72 to 77 s, where the aim is 60.

## Method
All figures are from one AMD EPYC with 32 shared cores, at load averages of 20 to 65. Its host often took 10 to 50% of a core. The same code took 37 µs for each operation in a quiet minute and 52 in a busy one.

The profiles are `py-spy` samples of the service's code from decoding to the encoded answer, with the database replaced by dictionaries. Batches had 2,000 operations. Each reservation had a new idempotency key, a price and a user,
each settlement had a diagnosis, and 20% went to one wallet. With PostgreSQL and 64 clients, the links and the driver add about a tenth.

## Where the time goes
These are µs of CPU time for each operation, with 10 million wallets: the shares of one profile each, times that run's mean.

| Step | Rows in dictionaries | Rows in buffers |
|---|---|---|
| Decoding and validating the operation | 7.7 | 6.9 |
| Collecting its keys | 5.6 | 3.8 |
| Locating, reading and decoding rows | 12.4 | 8.7 |
| The rules | 6.4 | 7.0 |
| Encoding rows and building the two indexes | 15.2 | 10.2 |
| Encoding and compressing the batch and its pages | 11.5 | 5.2 |
| Applying the batch to the cache | 9.1 | 7.4 |
| The rest, mostly freeing objects | 5.1 | 2.8 |
| **Sum** | **73** | **52** |

**The limit** for one thread, with these rules in Python, is the first, second and fourth row: 18 µs, or 56,000 operations/s, if the storage cost nothing. The ledger takes 2.9 times that.
The saturated service computed for 81% of the time, and otherwise waited for its commit or for a core. PostgreSQL used 0.12 cores and wrote 8 MB/s, so neither is near its limit.
There is no tail of single requests, because a batch answers all of them at once.

## What changed
1. **A page is one buffer** with its own hash table, and three compiled loops read, write and encode rows. A dictionary cost up to five cache misses for each row, and storing a page touched two cold objects for each of its 600 rows.
   The loops prefetch for a whole batch, so the misses overlap. A page's stored format is unchanged.
2. **A batch is three lists,** of pages, keys and values, instead of one tuple for each row.
3. **A reservation reads its wallet's row of the hourly index only if that wallet has other open streams.** That read only avoids a repeated entry, which is harmless.
4. **A batch stores 1.5 bytes of pages for each byte of the log,** instead of 2.5, and may be twice as large. A receipt is no longer matched against its pattern twice.
5. **A replay evicts no page while a loaded one is ahead of it.** Such a page has no unstored change, so it counted as clean, and every 32 batches loaded thousands of them again.

| Change | Before | After |
|---|---|---|
| 1 to 3, which were only measured together: µs with 10 million wallets, over 400,000 operations or more | 69 to 76 | 52 to 54 |
| 4, in one later run | 52 to 54 | 48 to 51 |
| 1 to 4: µs with 1 million wallets, in three alternating runs | 53.7, 60.7, 58.3 | 42.3, 39.2, 41.1 |
| 5: seconds from a service's start to its first answer, on PostgreSQL | 65.9 | 25.7, 25.7, 26.2 |

That start had 10 million wallets, and a log of 483 MB with 3 million operations, which is six minutes of the peak. The run before the change came second. The service then held 1.9 GB.
After two hours of the peak, the log should be about a third longer and the memory about 3.5 GB. Both are calculations.

The costs are half a second and about 100 MB for Numba in each service, and 6 s at a start that must compile. With 1 million wallets the process therefore grew, from 500 to 620 MB.

## End to end
`python -m benchmarks.ledger_throughput DIR --log --rates 26000 --seconds 15 --wallets 500000` completed 18,600 operations/s. Its 64 clients and another ledger's fault test shared its four cores, and it had no standby.
A run with 10 million wallets and two standbys, at a load average of 66, gave the service only 0.31 cores. It completed 4,800 of 16,000 operations/s, and its start took 33 s.

**No run of ten minutes at full size was completed.** The one attempt on a quiet machine ran out of time. Creating 10 million wallets took 300 s, because each has a row in `transfers`, and the first audit took 131 to 234 s.
That attempt did show starts of 47 to 74 s, which led to change 5. Use a prepared directory and `--no-audit` for such a run.

## What stands in the way
No step is over a fifth of the time any more, so one thread cannot get there in small steps. These were not built, and their gains are estimates.

| Option | Gain |
|---|---|
| Validate a request's fields with one pattern. `msgspec` takes 3.3 µs for a reservation, and 0.7 without types and patterns. | 4% |
| Locate rows and look pages up inside the compiled loops | 10% |
| Overlap a commit with the next batch's rules. Decoding already overlaps it. The cache would have to undo a batch. | At most 19% |
| Run the first five steps in three processes, divided by wallet, on buffers in shared memory, with one commit | About 21 µs on the critical path, which is only just enough. It is perhaps 250 lines that the peak would never use. |

## Wrong guesses
- We expected the buffers to remove most of the storage's 53 µs, and they removed 19. The rest is about 0.2 µs of Python at a time, for each of the 13 rows that a request reads or writes.
- We took the slow start for the cost of creating objects, and lowered the ratio of change 4 on that belief. That made the repeated loads worse.
- Batches of 250 operations, which fit the CPU's cache, took 59 µs for each instead of 49. A batch has about 3 ms of fixed costs.
- The kernels missed their cache at every start while they named the class `numba.types.Array`, because one of its attributes prints an address.

## Second round
At the full-size peak the service used 0.7 cores, and fell behind when its host ran at half speed. A short run of `nobleflow bench` on `game-release` showed that the benchmark's mix is the real one:
reservations with an idempotency key, settlements, and one `ClaimWorker` for each worker. `benchmarks.ledger_throughput` now uses TLS too.

### Method
The service's code ran as before without a database, with 10 million wallets and batches of 1,250 or 2,000 operations. The machine had load averages of 25 to 90, and nearly the same code took 26 to 40 µs at different times.
So the variants of each row ran at the same time, on Python 3.14. From change 5 on they also swapped cores twice a second. Before that, a slow core could be worth 10%.

| Change | µs for each operation, before | After |
|---|---|---|
| 1. A batch's names, keys and values stay in one buffer each (`items.py`). NumPy and a compiled CRC locate the rows, one call encodes or decodes all of them, and the index of the pages is itself a page. | 55.1 | 49.4 |
| 2. Huge pages, measured with glibc's tunable. The service uses the routers' `MADV_COLLAPSE`, which needs no setting. | 49.4 | 43.1 |
| 3. A valid request is decoded in one call, and each link gets one write for each batch. Not measured by itself; this is 1 to 3. | 47.3 | 35.8 |
| 4. The pages' buffers are multiples of 1 KiB. `_int_malloc` had taken 7 to 10% of the time. | 43.9 | 40.3 |
| 5. No cache of decoded receipts, no subjects formatted while nothing is revoked, and fewer copies of the batch | 39.5 | 36.7 |
| All of them, with [the columns of receipts](ledger-log.md#receipts-by-column), which cost about 0.5 | 39.6, 41.4, 38.4 | 28.5, 28.1, 26.4 |

A service that is past its batch interval also no longer pauses its links, which was not measured. No change altered the format of a batch.
Both sides have [the tree of pages](bugs/pages-7-page-lost-in-both-copies.md). At 20,000 operations/s that adds 15 rows and 4% of the bytes to a commit, and about 1% of the service's time.

### End to end
`python -m benchmarks.ledger_throughput DIR --log --wallets 10000000 --no-audit`, on Python 3.14, with the clients on other cores. Each row is one run.

| Machine and code | Offered | Completed | p50 / p99, ms | Cores of the service |
|---|---|---|---|---|
| Busy, two cores, changes 1 to 4, beside a profiler | 24,000 | 18,100 | 3,200 / 10,000 | 0.82 |
| Busy, three cores, changes 1 to 4, 25 s | 20,000 | 19,900 | 107 / 197 | 0.91 |
| Quiet, four cores, final, 15 s | 40,000 | 26,600 | 5,700 / 10,300 | 0.90 |
| Quiet, four cores, final, **ten minutes with two standbys** | 21,000 | **20,600** | **843 / 14,600** | 0.82 |
| Busy, three cores, final, 60 s with two standbys, a checkpoint, 1 million wallets and audits | 8,000 | 8,000 | 78 / 159 | 0.51 |
| The same | 16,000 | 15,996 | 127 / 370 | 0.71 |

The run of ten minutes was overloaded. Its rate was 80% of the short run's, which left too little for the standbys. It waited for both of them, where a node waits for either, and all three servers shared one disk.
The service held 2.6 GB, had started in 12 s, and each standby's service used 0.13 cores. **The rate that keeps a p99 of 200 ms for ten minutes was not found,** and neither was the minute in which the run fell behind.
The old code's run on the quiet machine printed no result, so there is no pair of end-to-end figures.

The benchmark used to hold a snapshot for its whole measurement, so no vacuum removed a row. The first two rows and all earlier runs had that defect.

### The limit
Near saturation a batch of 1,240 operations took 61 ms, of which the service computed for 56. About 6 ms of that are fixed. In an overload PostgreSQL's commit is idle time, a fifth of the whole, because no request is left to decode.

| Step, without links and the database | Share |
|---|---|
| Decoding and validating | 9% |
| Collecting keys | 6% |
| Locating, reading and decoding rows | 16% |
| The rules | 19% |
| Encoding rows, the indexes and the sums of usage | 23% |
| Compressing the batch and its pages | 10% |
| Applying the batch | 10% |
| Freeing objects, and the answers | 7% |

With a free storage, the first, second and fourth rows and the links would allow about 60,000 operations/s. No line of code is over 8% any more. These were estimated from that profile, and not built:

| Option | Estimate |
|---|---|
| Three processes run the rules, divided by wallet | 1.3 to 1.5 times. The links, routing, earnings, compression, applying and the commit stay serial, at 18 to 24 µs of today's 42. Earnings and audits are by worker, so they need a merge. |
| The next batch's rules run during a commit | A fifth, only in an overload. The cache needs an undo, and the next load must see the uncommitted rows of tables. |
| Decoding without patterns, and one check for a whole batch | 4%. The four patterns take 1.8 of 2.8 µs, but the validation would be written twice. |
| Reservations and settlements in compiled loops | The only option that reaches 40,000. It is a second copy of the rules. |

### Wrong guesses
- **That fewer Python objects would halve the storage's time.** Change 1 gained a tenth. Encoding a receipt takes 0.3 µs when it is warm, and about 1.7 in a batch, which exceeds the L2 cache.
- **That the order of the rows causes those misses.** Loading them in the order of their operations gained nothing. Batches of 600 were slower, as was `PYTHONMALLOC=malloc`, by half. mimalloc made no clear difference.
- **That a quiet machine would be much faster.** It took 34 µs of CPU time for each operation, where the busy one took about 42.
