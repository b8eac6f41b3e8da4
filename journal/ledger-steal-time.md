# The ledger on a host that steals half of its time

## The problem
At the peak, the ledger's primary [lost half of its CPU time to its host](time-budget.md), and the routers refused up to 6.9% of the requests. It was [made cheaper](ledger-throughput.md#second-round) afterwards, but never tested so again.
The target is a p99 of 200 ms and no refusal at the peak's 8,000 operations/s, and the goal is twice that rate.

**The target is not met reliably, and the goal is missed.** While the real host was quiet, the p99 at 8,000 was 160 to 360 ms, depending on the minute. The highest rate that held 200 ms in all such runs was about 5,700.
Two changes of the scheduling took about 30 ms from that p99 in comparisons within one run, which is less than the machine's noise between runs. They save no CPU time.

## Method
```sh
python -m benchmarks.ledger_steal_time DIR --primary-cpus 18-20 --standby-cpus 21 21 --load-cpus 22 --rates 6000 8000 8000 10000 --seconds 28 --no-audit
```

- **Five cores of a shared Xeon** (model 207, 2.1 GHz) at load averages of 20 to 67. The primary's node had three, both standby nodes shared one, and the 64 TLS clients had one. Python was conda-forge's 3.14, as `scripts/install-server` installs it.
- **A real-time loop takes half of the primary's three cores,** all at the same moments, in random slices of 10 to 50 ms.
- Each run started from a copy of one ledger with 1 million wallets and about 600,000 receipts, with a checkpoint every 60 s and the usual vacuum. The load is that of `ledger_throughput`, with 30,000 workers.
- **The data was on tmpfs.** On the disk, which the three nodes shared with other work, 0.6.0 had a p99 of 416 ms at 8,000 without any stolen time, on Python 3.11.
- No router took part. A router refuses a request only after it has [waited for 0.8 s](ledger-overload.md), so a lower maximum implies no refusal.
- Not measured: 10 million wallets, the hourly retention, the daily comparison of the copies, four cores for each node, and an offered rate above 11,000.

## Results
**The nine alternating runs are invalid,** because the real host stole up to 44% more, in bursts of seconds. No interval held 200 ms, and they do not rank the versions. Each cell has the p99 in ms and the real host's share.

| Code | 6,000/s | 7,400/s | 8,000/s | 9,300/s |
|---|---|---|---|---|
| 0.6.0 (d54c403b) | 273, 0.7% | 3,603, 9% | 3,212, 1% | 1,944, 2% |
| | 261, 2% | 267, 2% | 301, 0.8% | 9,876, 12% |
| | 1,391, 8% | 1,606, 3% | 4,161, 17% | 4,189, 2% |
| With the bug fixes (118d3b24) | 7,739, 25% | 16,285, 24% | 18,118, 20% | 27,699, 21% |
| | 316, 6% | 400, 6% | 1,411, 6% | 15,418, 16% |
| | 300, 6% | 359, 2% | 537, 4% | 1,107, 0.9% |
| With both changes | 1,921, 15% | 1,856, 9% | 17,132, 44% | 15,472, 7% |
| | 3,254, 23% | 9,856, 22% | 27,699, 26% | 27,134, 29% |
| | 322, 8% | 425, 3% | 642, 8% | 2,275, 4% |

Two later runs had a quiet host, at 4,000, 5,400, 7,400 and 8,000/s for 25 s each. With both changes the p99 was 153, 177, 183 and 361 ms, the maximum 506 ms, and the audit of a million receipts balanced.
Seven minutes later **118d3b24 did better without them,** at 115, 143, 151 and 166 ms. The machine was probably faster by then: that service used 0.18 cores at 4,000/s, and 0.30 in a run between the two. 0.6.0 had no quiet run.

**So the comparisons switched the variants within one run,** every 3 to 6 s, and dropped the start of each period. The cells have p50 / p99 in ms, and the real host stole at most 1%. The last three rows are one run, with 20 s of samples in each cell.

| Rate | Neither | No busy interval after a slow batch | Spread page writes | Both |
|---|---|---|---|---|
| 8,000 | 102 / 208 | 87 / 210 | 100 / 220 | 85 / 181 |
| 8,000 | 98 / 194 | 81 / 198 | 92 / 162 | 77 / 162 |
| 4,000 | 77 / 331 | | | 66 / 178 |
| 5,700 | 75 / 233 | | | 66 / 146 |
| 7,700 | 138 / 646 | | | 93 / 277 |

Switching the spreading on defers writes, and switching it off pays them. That flatters its own column, and probably the last three rows. The first two rows' "both" against the second column has no such bias.
The first two rows had no minimum size for a slow batch yet.

**The bug fixes cost nothing on this path.** The service's code without links and a database took 24.1, 24.6 and 26.1 µs for each operation in 0.6.0, and 24.0, 25.1 and 25.4 in 118d3b24. Each pair shared one core at the same time.

## Where the time goes, and the limit
This is one batch of 550 operations at 8,000/s, in ms of the cores' running time. A batch started every 68 ms, of which the cores ran for 34.

| Step | ms |
|---|---|
| Collecting keys, and the load from PostgreSQL | 2.1 |
| Reading rows, the rules, and encoding rows | 10.2 |
| Compressing the batch, its pages and the tree | 2.6 |
| The commit: the driver, and decoding the next requests | 3.9 |
| The commit: idle | 4.3 |
| Applying the batch | 2.3 |
| 64 answers, and freeing objects | 2.8 |
| Between batches: reading links; idle | 2.3; 3.5 |

The service's one thread is the limit: it uses 0.38 to 0.44 of its half core, and everything else on the primary 0.17 cores. Without links and a database, an operation took 24 to 34 µs, depending on the minute.
That allows **15,000 to 21,000 operations/s on half a core**, and the whole service ends at about 11,000. The goal leaves 31 µs for everything, so it needs the rules in several processes.
A request waits for up to 20 ms in its client, for two batches and for a stolen slice. So near saturation a machine that is 20% slower for some seconds doubles the p99.

## What changed
1. **A large batch that outlasts the busy interval of 50 ms suspends it for a second.** The service had slept through slices in which it had a core. That gains 15 ms at the median. It then pays more batches' fixed costs, so a ledger with small batches is exempt.
2. **A batch spends a sixteenth of the credit for pages.** Before, the large batch after a stall made the next one store as many more pages. The average, and so the log's length, stays the same, apart from 16 batches.

| Rejected | Result |
|---|---|
| A busy interval of 30 ms at all times | 81 / 187 ms against 95 / 216, but a healthy ledger would pay for two thirds more batches. |
| Not pausing the links between batches | 100 / 231 against 95 / 216, and 84 / 183 against 81 / 187 |
| 0.75 bytes of pages for each byte of the log | 89 / 179 against 95 / 216. For large batches only, and with an interval of 30 ms, 79 / 149 against 96 / 183, and 76 / 135 with 0.5. But below 1, a flood of reservations earns less than its own pages cost, so the log and the memory would have no bound. |
| A negative zstd level for the tree's nodes, and caching the statements' text | 0.5 to 3% of the time without links, and 2% more bytes |
| Collecting keys during the commit; answering before the batch is applied; one pattern for each operation | Not built. Each was estimated at 3% of a batch, and the last two put the cache or the validation at risk. |

## Wrong guesses
- **That the vacuum causes the slow commits.** Commits of 30 to 50 ms came every 1.25 s, when the standbys' services replayed on the core of their WAL receivers. The benchmark now gives a receiver on a single core priority, which all runs above have except the first row of the variants and the rejected options.
- **That Python 3.14 would close the gap.** At 8,000/s without stolen time the service took 0.50 cores, against 0.55 on 3.11, in runs of different minutes.
- **That separate runs can rank such changes on a shared machine.** Only the variants within one run could.
