# A long tick that delays no handoff

## The problem

Release 0.2.0 batched twice: a worker held a token for up to 50 ms, and the router read it in a tick of 30 ms. With TLS,
half of a router's CPU goes to one `send` for each stream and one `recv` for each worker in every batch, so the number of
batches is the cost. Once a tick's runs of one stream are [merged into one write](connection-table.md), the tick alone can
batch. A prototype measured this on three one-process routers, relative to 30/50:

| Tick / hold, ms | Writes per token | CPU | Added latency p99, ms |
|---|---|---|---|
| 30 / 50 | 0.37 | | 93, and 131 on a slow host |
| 60 / 0 | 0.38 | -10% | 87 |
| 70 / 0 | 0.33 | -17% | 105 |
| 60 / 50, slow host | 0.35 | -17% | 147 |
| 60 / 100, slow host | 0.26 | -27% | 167 |

At 70 ms it also added 40 to 75 ms to the median stall. And in large clusters the added latency's p99 was already 150 to
250 ms with the short tick. So the tick could grow only after everything that multiplies it was gone.

## What multiplied the tick

| Cause | How we knew | Change |
|---|---|---|
| A relayed token waited for two ticks. Its run reached the leader a millisecond after that had proposed. | By reading. In a storm 6% of the streams are relayed, so they are the p99. | The tick has three steps: read, propose, write. The proposal waits for the peers that relayed runs in the previous tick, for at most a quarter of a tick. A peer that has none says so. |
| Ticks were aligned by the Unix clock. | The clocks of four new virtual machines differed by 7, 7 and 19 ms from the first, by UDP round trips of 1 to 2 ms. | Each frame carries a tick clock, and a receiver that is behind it jumps forward. |
| The wait for the tick passed for jitter. | By calculation: it is uniform over one tick, so four mean deviations add a whole tick to the failure detector's margin. | A round trip's sample is a range of one tick, and only the distance from that range counts as an error. |
| Each step of a handoff waited for a tick: the close, the acceptance, `ASSIGN`, the first token. | By reading | Closes, and the connections of workers that are about to continue a stream, are read at once. A later epoch's `ASSIGN` and any run that arrives between ticks are proposed at once, at most four times per tick. |
| Handshakes and requests ran 5 ms before the tick, and delayed it. | By calculation: four requests of 2.5 ms per tick on average, and ten in the worst 1% | They and the periodic stream checks run halfway between two ticks. |

Only the first was timed by itself, [below](#two-later-comparisons). `tests/simulation/router/test_batching.py` requires that a relayed token waits for one
tick with skewed clocks.

A wrong guess: that detection is late by the tick's rounding. A stall begins when the last token is *delivered*, which is
rounded to the same tick as the time at which the worker was last heard, so the two cancel.

## Choosing the values

Commit ca52445, `game-release` at scale 0.167 from 45 to 95 s, so half calm and half storm, without slow readers. Each
cluster was four 8-core machines with four router processes each, at 23,600 TLS tokens/s per process, with the load on the
other cores. Six clusters ran two settings each, so only the two rows of one cluster compare: the hosts differ more than
the settings do. One run each, none with a violation.

| Cluster | Tick / hold, ms | Server µs per token | Added latency p50 / p99, ms |
|---|---|---|---|
| A | 30 / 50; 60 / 30 | 29.3; **22.8** | 64 / 140; 73 / **128** |
| B | 30 / 50; 60 / 30 | 31.6; **25.1** | 71 / 156; 73 / **132** |
| C | 40 / 30; 60 / 50 | 31.9; 26.9 | 74 / 195; 90 / 195 |
| D | 40 / 30 (invalid); 60 / 50 | 30.9; 26.3 | 71 / 241; 89 / 207 |
| E | 50 / 0; 60 / 0 | 26.4; 24.4 | 57 / **100**; 64 / 108 |
| F | 50 / 0 (invalid); 60 / 0 | 31.0; 29.5 | 69 / 159; 83 / 192 |

- **Doubling the tick saves a fifth, and lowers the p99,** because the slowest machine of a cluster sets it.
- **Only a tick without a hold comes near 100 ms.** A worker's step takes about 25 ms, so a hold either adds a whole step or merges nothing.
- **Without a hold, workers send twice the frames.** The load generator paid 20 to 24 µs per token instead of 16 to 18. On the
  one real network path, that of a killed router's clients and workers, the machine sent 60,000 packets/s and dropped 10,000 more.

So the default is 60 ms without a hold. At first the hold was the only reserve, and grew from 0 to 100 ms as a process's CPU went
from 70 to 85%. A worker that joins a busy process gets the whole hold for 30 s, because many join when a router fails.

## Two later comparisons

Commit c306333, on clusters of four machines with three processes each, at the same load per process. Each cluster ran
the default and one variant, in opposite orders. All eight runs were valid.

| Variant | Server µs per token: default, variant | Added latency p99, ms: default, variant |
|---|---|---|
| The proposal does not wait, and relayed runs get one of their own | 24.9, 26.3; 25.6, 26.9 | 110, 118; 101, 112 |
| The hold grows from 80 to 90% CPU instead of from 70 to 85% | 22.0, 25.4; 24.2, 24.4 | 97, 105; 107, 133 |

Waiting for the peers saves 5% and, against our guess, lowers the p99 too. A later hold gained nothing.

## A longer tick as the first reserve

The hold is a poor reserve. One of less than a tick saves packets but no write, and the whole hold adds 100 ms. A tick of
70 ms instead of 60 saves 7% for 10 ms. The first version rejected a longer tick, because ticks of different lengths do not
coincide, so a follower would wait for entries that are not due.

| Option | Verdict |
|---|---|
| The whole cluster agrees on one length | One slow machine would delay every stream. |
| A busy process skips every second tick | The ticks still coincide, but it adds 60 ms, and timers that run in ticks would be too late. |
| **Each process chooses 60 or 90 ms, and every frame names the length** | Chosen. A barrier waits only for peers with an equal tick. The others' entries get a log write of their own. |

Commit 8bfecc2 ran beside the earlier policy, at 66,000 TLS tokens/s on each of three routers, which is about 80% of their CPU:

| | Server µs per token | Added latency p50 / p99, ms |
|---|---|---|
| 60 ms and the hold | 13.2 | 89 / 241 |
| 90 ms from 78% CPU, and the hold from 82% | 12.7 | 82 / 219 |

That is one pair, and a smaller gain than we expected. In a second pair the host was contended: both runs were saturated and
invalid, with a p99 of 0.73 s for the hold and 1.07 s for the long tick. The long tick also saves none of the workers' packets.

**Wrong guess:** that 78% was late enough. At half the peak, on 16 machines of three processes, a storm kept the cores about 73% busy,
and the p99 was 148 ms. So both reserves now start at 85%, and the long tick ends below 66%. A process under 40%, such as one
that has restarted and gets its workers back, no longer asks joining workers for a hold. Neither change was timed by itself.

## Where a token waits

A token waits for one tick boundary, on any path, and then for these steps. The figures are milliseconds after the
boundary, as median and 97th percentile, at commit 8bfecc2 with TLS:

| Tokens/s per process | Workers read | Entries proposed | Log written | Clients' writes start | They end | Added latency p50 / p99 |
|---|---|---|---|---|---|---|
| 24,000, eight routers | 6 / 11 | 7 | 16 | 17 / 32 | 22 / 38 | 49 / 89 |
| 36,000, three routers | 9 / 16 | 10 | 16 | 19 / 37 | 29 / 48 | 51 / 100 |
| 66,000, with the long tick | 21 / 50 | 24 | 41 | 44 / 80 | 65 / 101 | 82 / 219 |

The log write started 4 to 14 ms after the proposal. Part of that was the follower's own work: it applied a group of earlier
entries when an append arrived, before the write for which every leader waited. It now applies them between two ticks.

The periodic review of streams also ran twice: between two ticks, as intended, and again before the next proposal, because
the first did not advance the period.

## Not built

- **Workers that send in phase with the tick.** With 5 ms of jitter they need a guard of 15 to 20 ms, and must send at each
  step inside it. By calculation that saves a quarter of the frames, and it needs new workers.
- **A proposal for every stream's first token.** By calculation it would make 60 more commits per second beside 17 ticks, to
  take 30 ms off a first token of 1.3 s. A replacement's first token, which ends a stall, does get one.
