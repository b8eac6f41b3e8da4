# Where the ledger's time goes, and rows in buffers

## The problem
The aim is 40,000 operations/s on four cores with 10 million wallets, five times the peak. [The log](ledger-log.md) had reached 19,800, and receipts have since gained a price, a user and a diagnosis.
One thread does all the work, so the aim allows 25 µs for each operation, and about 20 for a p99 of 200 ms. **It is still missed, by a factor of about two.**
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
