# The load generator

## Problem

Every figure of the project comes from `nobleflow bench`. At the peak it has to play 30,000 workers and 60,000 clients
on real connections, on cores beside the routers, and record enough to check 800 million tokens.

The first version was all Python and cost 19 to 30 µs of CPU per token, as much as the routers. Every run at the peak
was invalid because it lagged, and none had TLS. The goal was 12 µs in plaintext and 16 with TLS, so that 4 cores drive
one router's share, 160,000 tokens/s, within the unchanged limit on lateness.

## Which work is native

The costs of the options that were not built are estimates, from the profile of the first version.

| Option | Estimate, µs | For | Against |
|---|---|---|---|
| Python, with one poll per tick and parsing in bulk | 12, and 17 with TLS | Nothing to compile | No margin. Any Python callback on a cold cache costs 10 µs or more, and a token has 0.5 of them. |
| A program in C++ | 6 | The cheapest | A second agent, link, generator, client and history format. The first three change with every scheduling policy, and a copy that drifts measures another system. |
| The agent's link in Python, its jobs and generator in C++ | 7.5 | | Still a second worker model. |
| **Native code only between events** | 8 to 9 | One worker model, the product's, in every worker | Prefill chunks and requests stay in Python. It reads private fields of the generator and the reporter. |

The last was built. Python lends a worker's state to `SteadyWorker` after each event and recalls it before the next.
Clients work alike: native code takes only an event that is byte for byte what it expects, and Python parses all others.
Early decoding, chunk limits and standbys were added to the agent while this was written, and needed no native code.

The module is a separate package, so the product's wheel stays pure Python. There is no fallback without it: that
would be the old generator, kept beside the new one.

## Results of the first native version

A 32-vCPU AMD EPYC virtual machine that ran nothing else. `evening-peak` at scale 0.072 with answers of median 540 and at
most 1,200 tokens, which shortens the drain: 167,000 to 170,000 tokens/s. Three alternating runs of each variant, with
windows of 22 to 27 s. All were valid and without violations, except where noted.

| Variant | Load processes | µs per token | Late, % of the time | Longest lag, ms |
|---|---|---|---|---|
| All Python | 8 | 30.2 to 30.3 | 0.00 | 11 to 21 |
| Native, against the same routers | 4 | **11.2 to 11.6** | 0.00 to 0.40 | 21 to 67 |
| TLS, against routers that limit prefill chunks | 4 | **15.9 to 17.9** | 0.19 to 0.36 | 38 to 59 |
| The same without huge pages (one run invalid) | 4 | 16.9 to 18.2 | 0.26 to 6.3 | 47 to 74 |

The final version ran on three 8-vCPU virtual machines of different speeds, each with three routers and one load process
at 41,500 tokens/s (scale 0.018), once per variant, in rotated order. Cells are µs per token, load generator / servers.

| Machine | Plaintext | TLS | Chat Completions |
|---|---|---|---|
| Fastest | 11.3 / 27.2 | 15.7 / 32.9 | 11.6 / 27.0 |
| Middle | 13.0 / 32.1 | 18.6 / 38.7 | 13.6 / 32.5 |
| Slowest | 16.1 / 41.4 | 22.1 / 47.6, invalid: late 6.7% of the time | 15.7 / 38.5 |

**Four cores drive a router's share validly, with TLS too, on all but the slowest machine. The limits of 12 and 16 µs hold only
on the fastest.**

The estimate of 8 to 9 was too low. In a profile with TLS, the kernel takes 32%, Python and its libraries 26%, OpenSSL 22%,
the module 10% and libc 9%. Each shorter prefill chunk is one more event in Python. A client's side of a handshake took
about 2 ms in a loop on a busy machine, twice the server's side, with OpenSSL 3.0.

| Change | Gain | Kept |
|---|---|---|
| One native timer per report instead of one per step, and a tick of 2 ms instead of 1 | 20.2 to 17.1 µs together, while the routers went from 55 to 49 on a busy machine. The module's share fell from 21.5% to 15%. | Yes |
| `MADV_COLLAPSE`, as in the routers | Medians of 17.8 and 17.0: within the ranges above | Yes |
| Lists to arrays through `array`, not NumPy | 31 to 9 µs per 1,000 ids | Yes |
| One worker in 50 without the module, instead of one in 20 | Not measured alone; estimated at 0.4 µs | Yes |
| Verifying each router's certificate chain only once | None: 2.0 to 2.3 ms per handshake before, 2.0 to 2.5 after | No |

## The figures did not change

A differential test gives the product's agent and the offloading one the same random frames and faults on a virtual
clock, and requires equal frames at equal times. On real routers of one build:

| Figure | All Python | Native |
|---|---|---|
| **The first two variants above, ranges of three runs** | | |
| Tokens/s | 169,128 to 169,454 | 169,151 to 169,564 |
| Added latency p50 / p99, ms | 45 / 85 to 86 | 45 to 46 / 85 to 88 |
| First token p50 / p99, s | 0.99 to 1.00 / 2.94 to 2.99 | 1.00 to 1.01 / 2.94 |
| Unaffected stall p50 / p99, s | 0.26 / 0.49 to 0.50 | 0.26 to 0.28 / 0.48 |
| Mean stream duration, s | 16.16 to 16.20 | 16.17 to 16.23 |
| Server CPU, µs per token | 43.5 to 44.0 | 39.7 to 42.2 |
| **The worker faults of `mixed-faults` at scale 0.03, six seeds pooled, on a busy machine** | | |
| Accepted, interrupted, violations | 11,169, 0, 0 | 11,169, 0, 0 |
| Handoffs after a drop, a sleep, an outage, a slowdown | 556, 203, 60, 18 | 546, 229, 63, 17 |
| Stall p50 / p99 after a drop, s (streams) | 0.29 / 1.18 (516) | 0.34 / 1.21 (463) |
| After a sleep | 0.94 / 1.40 | 0.95 / 1.39 |
| After an outage | 0.37 / 1.20 | 0.43 / 1.04 |
| Unaffected | 0.080 / 0.415 | 0.080 / 0.419 |

**Server CPU is 4 to 9% lower under the new generator, so do not compare it across the two.** The likely cause, which was not
isolated: on loopback a router's write pays for waking its reader, and the new generator never sleeps on a socket.

The 516 against 463 streams after a drop looked like a defect, because the handoffs were equal. Eight more pairs of runs
gave 642 against 661, with stalls of 0.30 / 1.28 and 0.32 / 1.22 s. Their histories have the same three kinds of handoff
without a stall sample, in similar numbers: slow readers, finished jobs, and jobs lost before their assignment.

## The second native version: TLS and cache misses

With TLS, a storm and a slow machine, the first version was invalid at 37,000 tokens/s per process. After a router's death
it also distorted what it measured: each process owed hundreds of handshakes at 2 ms each.

These runs use `game-release` shortened to 60 s, with answers of at most 1,200 tokens and the storm and the burst inside a window
of 28 s. Scale 0.0333 gives 74,000 tokens/s, on two load processes. One slow 8-vCPU virtual machine ran one build of the routers,
with the variants in turn. The first three rows ran under `perf` and `py-spy`.

| Variant | µs per token | Late, % of the time | Longest lag, ms |
|---|---|---|---|
| TLS, first version | 24.2, 23.2, 25.8 | 7.7, 3.2, 32: invalid | 76 to 254 |
| With the TLS client below | 18.8, 21.1 | 0.19, 1.1 | 41, 77 |
| With all changes | **15.3, 16.4, 17.0** | 0.05 to 0.09 | 38 to 53 |
| Plaintext, first version, while the machine was slower still | 20.2, 18.5, 18.7 | 0.02 to 0.31 | 25 to 97 |
| Plaintext, with all changes, alternating with it | 17.9, 15.9, 14.3 | 0.00 to 0.06 | 22 to 30 |
| TLS, one of three routers killed, first version | 29.6 | 27: invalid | 583 |
| The same with all changes, on a later build with another HTTP server | 18.9 | 1.8 | 60 |
| TLS, all routers killed and restarted, with all changes | 20.4 | 6.1: invalid in so short a window | 189 |

The killed router's streams had a stall p99 of 5.5 s under the first version, and 1.6 s under the second.

A machine of ordinary speed, with five routers and seeds 1, 2 and 3. All runs were valid, and none was late for over 0.13% of the time.

| Variant | µs per token |
|---|---|
| TLS | **14.5, 14.2, 13.5** |
| TLS without `MADV_COLLAPSE`, alternating with it | 15.4, 14.9, 13.8 |
| Plaintext | **14.4, 13.6, 12.3** |
| Chat Completions in plaintext, one run | 13.2 |
| TLS at 80,800 tokens/s, with one of the five routers killed, one run | 14.0 |

**The limit of 16 µs with TLS holds on this machine, and nearly on the slow one. That of 12 µs in plaintext holds on neither.**

### TLS

| Option | Outcome |
|---|---|
| libssl, verifying each chain only once | No gain, as above. The likely cause: OpenSSL 3.0 still decodes the certificate and looks up every algorithm. |
| Resumed sessions | Not built. The server would skip its signature. |
| Another library | Not built. `make test` would have to install a second TLS stack. |
| **A TLS 1.3 client of 580 lines on libcrypto** | Chosen. OpenSSL's share of the profile fell from 20% to 8.6%. It does only what a benchmark's routers need. |

It decodes and verifies each certificate chain once, and checks the signature and `Finished` of every handshake. A process uses one
X25519 key for all its connections, which saves the server nothing. The tests run it against OpenSSL's server with split and changed bytes.

### Cache misses

The rest of the profile was flat, and its top entries were first touches of cold objects. These changes were measured only together:
3.4 and 4.1 µs with TLS, 2.3 to 4.4 in plaintext. The shares are from profiles before and after.

| Change | Share of the CPU time |
|---|---|
| A timing wheel instead of one heap; a timer and its closure in one allocation; prefetching the next timer's and socket's objects | `run_until` 2.7% to 0.6%; the module 13% to 10% |
| One cipher context for all connections, given its key for each record | libcrypto 8.6% to 6.8% |
| Prompts drawn and encoded natively | A client's start 7% to 2% |
| A job's tokens in arrays, drawn natively, and 1,024 steps lent instead of 128 | Drawing 2.6% to under 0.7%; recalling steps 1.7% to 0.9% |

What remains with TLS is the kernel (43%), Python (33%), the module (10%), libcrypto (7%) and libc (5%).
I expected native prefill steps to be the largest gain. All of Python's steps take 10%, those of the plain workers included, and over half
of that is lending and recalling. Native prefill would save about half of it for a second copy of the chunk rules, and was not built.
Neither were native ping echoes and a native digest of `Prepare`, at about 3% each. The garbage collector was already off.

### The figures did not change

The plaintext runs above, with seeds 1, 2 and 3. Prompts and answers have other ids than before, from the same distribution.

| Figure | First version | Second |
|---|---|---|
| Accepted streams; none interrupted, no violation | 8,090, 7,910, 7,999 | 8,090, 7,910, 7,998 |
| Added latency p50, ms | 49, 47, 47 | 48, 46, 45 |
| Added latency p99, ms | 101, 93, 92 | 93, 89, 86 |
| First token p50, s | 1.16, 1.10, 1.06 | 1.14, 1.09, 1.06 |
| Unaffected stall p99, s | 0.28, 0.26, 0.26 | 0.26, 0.26, 0.25 |
| Burst stall p50, s (about 105 streams each) | 0.55, 0.47, 0.42 | 0.58, 0.46, 0.42 |
| Handoffs after the burst | 110, 106, 102 | 114, 105, 103 |
| Mean stream duration, s | 17.06, 16.87, 16.72 | 16.98, 16.88, 16.76 |
| Discarded worker time, % | 8.2, 7.4, 6.9 | 8.2, 7.4, 7.6 |
| Server µs per token | 39.7, 37.0, 36.2 | 39.8, 35.2, 32.5 |

The added latency includes the generator's own lag, which fell. The machine became quicker during these runs, which favors the second.

## A third pass: lateness, and no halving

Runs of the peak were invalid because this generator lagged, with 4 cores for 100,000 to 150,000 TLS tokens/s. The goal was half its CPU time. **It was missed.**

| Share of the CPU time at 37,000 tokens/s, with TLS | Hold 50 ms, tick 30 ms | Hold 0, tick 60 ms |
|---|---|---|
| Kernel | 45% | 55% |
| Of the total: `send`; `recv`; acknowledgements within `recv` | 17; 18; 13% | 34; 13; 9% |
| Of the total: softirqs within those calls, which on loopback are the router's side of TCP | 18% | 25% |
| Python | 26% | 18% |
| The module | 11% | 12% |
| libcrypto | 7% | 6% |

So without a hold, removing all user-space work would not halve it. These variants ran side by side as the four processes of one run,
in three runs on a busy machine. None gains more than the noise.

| Variant, at hold 0 | µs per token |
|---|---|
| Unchanged | 20.5, 20.3, 20.4 |
| Nettle's AES-GCM for records, without OpenSSL's parameter lookups | 19.1, 21.3, 19.2 |
| Nettle, and no second thread | 20.4 |
| Nettle, and a tick's sends in a row | 20.0, 19.8 |
| Those two with Reno instead of BBR | 21.0 |
| All four | 18.2, 20.8 |

The kernel's work is the same in each variant, so its share of a profile is a steadier measure. One such run kept two changes, for about 7% together:

| Variant | Kernel | Cryptography | Module | µs per token |
|---|---|---|---|---|
| Unchanged | 54.2% | 6.1% | 12.0% | 19.8 |
| Nettle | 57.6% | 4.1% | 12.4% | 18.7 |
| **And prefetching what the next timer's objects point to** | 58.5% | 4.0% | 11.3% | 19.0 |
| And no second thread; not kept | 58.1% | 4.1% | 11.7% | 17.6 |

Not built: delayed acknowledgements, whose timers would run on the routers' cores, and merging a worker's frames, which would make the routers look cheaper.

**Pinning each process to a CPU** reduces lateness. Four processes on four CPUs of an otherwise idle machine, at a hold of 50 ms, in three alternating pairs.
The routers had huge pages only in the unpinned runs.

| Tokens/s | Late, % of the time: unpinned | Pinned | µs per token: unpinned | Pinned |
|---|---|---|---|---|
| 141,000 | 0.74, 0.47, 0.16 | 0.14, 0.12, 0.14 | 14.1, 15.1, 14.0 | 14.7, 13.7, 13.5 |
| 179,000 | 0.98, 0.58, 0.19 | 0.36, 0.07, 0.20 | 13.6, 14.7, 13.7 | 14.3, 13.3, 13.1 |

**A tighter measure of lag was tried and removed.** The lag is the length of two whole passes. A router's tick makes one pass long with reads, and the next with the
timers that became due meanwhile, although no event waits for both. Commit a680be8 bounded reads and timers separately, which was still an upper bound.
But it made runs valid that release 0.2.0 calls invalid, so in effect it loosened the limit. Runs of the builds in between are not evidence of validity.

One worker in 200 now runs without the module, instead of one in 50. That is an estimated 2%, and was not measured.

## Hedging as the shipped clients do

After a zone's power loss, outside tests measured a stall p99 of 10.1 s, and suspected these clients: they waited out their idle timeout on a hedge or a new request to a dead router.
They now take each hedge's router and timeout from the product's `Failover`. One run each of `zone-loss --routers 9 --ledger postgres --tls --scale 0.01`,
on a busy machine and on builds half an hour of other changes apart. Both were valid and had no violation.

| Clients | Stall p50 / p99, s (streams) | First token p99, s | Kept their worker |
|---|---|---|---|
| Before | 1.62 / 10.2 (185) | 11.6 | 98.9% |
| After | 1.49 / 4.1 (182) | 4.1 | 96.0% |
| And workers' spare connections go to another zone | 1.44 / 3.9 (179) | 4.1 | 100% |
| **And the zones take turns in each client's list** | 1.44 / 1.9 (183) | 3.5 | 100% |

The last two runs had `--duration 55` and no violation, but were invalid: late 3.2 and 2.2% of the time, at a load average of 90.

With a shuffled list, the worst streams sent two hedges in a row into the dead zone, at 1.2 s each. So the target of 3 s needs the order that the manual now advises.
Abandoning a hedge without a TCP connection after 0.3 s would need no such order, but a browser's `fetch` cannot see the connection.
It was not built.

**A shorter timeout for the first hedges was built and removed.** Commit 339fc62 gave them 0.6 s or more, by the client's first response time. Under load, the surviving routers
need longer than that for the burst of handshakes, so clients abandoned live routers and added further handshakes. One valid run each at `--scale 0.06 --duration 45`, with SQLite:

| First hedges' timeout | Resumes abandoned at live routers | Stall p50 / p99, s (streams) | Added latency p99, ms |
|---|---|---|---|
| From 0.6 s | 527 | 1.90 / 3.82 (1,212) | 281 |
| **1.2 s** | 0 | 1.75 / 2.35 (1,189) | 148 |

## Decisions

| Question | Options | Choice |
|---|---|---|
| What is recorded per token | Full ids on both sides: 6.4 GB at the peak. One digest per stream: too little, because a worker does not know where its successor starts, so it cannot digest the right range. | The low 16 bits of each id. Author and prefix checks are slice comparisons, and a wrong token passes with probability 2^-16. |
| Checking 1.4 million streams | One process with everything in memory; partitions. | 32 partitions by receipt hash. Clients and workers both know the receipt, so each partition is complete. |
| One machine and many | Pipes to local processes plus a link between hosts; one mechanism. | One HTTP coordinator for both, so every local run exercises the code of a distributed one. |
| Keeping traffic on its machine | An option that prefers one router, which changes the workload. | One uniform draw selects both the router and the host. The schedule is the same for any number of hosts. |
| A peer that vanishes | Not reading: the kernel still acknowledges. nftables: needs root and a rule per connection. | A one-instruction socket filter. A test shows that the peer's `TCP_USER_TIMEOUT` fires. |
| The client's round trip | A timer for every event; a shift. | Record at the socket and delay only the reactions. No figure changes, and it saves a timer per event. |
| Ephemeral ports | 1,000 orderly closes a second leave 60,000 sockets in `TIME_WAIT`. | The client resets the connection after the end marker. |
| Infinity in JSON | `null` looks like "no samples", and a string breaks comparisons. | `1e999`. |
| Checking Chat Completions, whose chunks have no ids | No check; workers that write only 100 distinct ids, which would keep the router's vocabulary in its cache; recording each token's word on both sides. | The word. The checker is unchanged. |
| A misbehaving worker | A property of a class; a fault. | A fault: the checker already excuses a faulty worker, and the report already groups stalls by fault. |
| A misbehaving wallet | Clients that loop; open-loop arrivals. | Open loop, so the schedule does not depend on how fast the system refuses. |

## What was tried in the first version

These ran at a load average of 20 to 50, at the same time so that they shared the noise, once each. Treat differences
under 10% as none.

`perf` on a saturated process with 500 workers: 62% interpreter, 21% kernel, 4% libc, 4% uvloop. It sent 6,000 frames and
read 11,700 times a second for 40,000 tokens. The hottest interpreter functions after the evaluation loop were
`listiter_next` and `list_pop`, which do almost no work, so the time goes to cache misses: each worker is touched once
in 25 ms, and all the others run in between.

| Change | Without | With | Kept |
|---|---|---|---|
| Transparent huge pages (`PYTHONMALLOC=malloc`, `glibc.malloc.hugetlb=1`; 147 of 180 MB were huge) | 32.1 | 31.8 | No |
| Freeing each prompt's list once its digest is taken | 22.7 and 18.8 | 22.3 and 19.1 | No |
| One timer per frame instead of one per step (`MergingGenerator`), first comparison | 20.8 | 20.3 | |
| The same, second and third comparison | 22.7 and 22.3 | 18.8 and 19.1 | Yes |

Wrong guesses: I expected huge pages to matter, and merged steps to save a fifth. In the comparisons where merging saved
14 to 17%, the variant without it also lagged more and delivered fewer tokens, so the true gain is somewhere between 2
and 17%. Merging became the lending of steps described above.

Three processes with 333 workers each cost 32 µs per token where two with 500 cost 26 (separate runs): a process that is
not saturated pays for waking up. The reported cost therefore overstates what limits capacity. An idle process used 10% of
a core for its 1 ms tick.

## Defects found in the instrument

- Linux shares CPU time among sessions first (`sched_autogroup_enabled`). Each server node has its own session, and all
  load processes had one between them. Each now calls `setsid`. The machine was too noisy to measure the gain.
- The garbage collector is off in load processes, because a collection walks every prompt. One forced collection after a run
  found every finished client still in memory, in a cycle through its fired timer. A timer now drops its callback when it fires.
- A refused job was recorded without its prompt digest, and the checker reported it as a wrong prompt in the first run.
- Slow readers would prolong each drain by up to 167 s (2,000 tokens at 12 a second). They now catch up after `duration_s`.
- Simulated workers never told their agent that TCP had connected, so it dialed a second router beside a busy one, which a real
  worker does not. They also opened the socket only after all injected round trips, so a dead router's refusal took two or
  three round trips instead of one. They now connect in the first.
- Routers began to pad chunk sizes with zeros. The native parser refused those, so Python parsed every event: correct
  results, and an invalid run. A test now feeds it a real router's bytes.

## A fourth pass: fewer packets
The generator's cost follows the product's packets, so [alternating reads and send windows](alternating-reads.md#results) took it from 20.6, 18.4 and 15.1 µs per token to 15.0, 13.1 and 11.2, or by 26 to 29%.
Its native workers follow the same windows, which the differential test checks. **Its own code became no cheaper,** and [two runs of the peak](peak-on-16-routers.md) were still invalid. A report now names each late process and its CPU use.

Python is a quarter of a profile before that change: prefill steps 9%, routers' frames 8%, and clients' requests and ends 8%. Native pings would save an estimated 4%, and were not built.

In one run on a busy machine we recorded where each lag over 18 ms went. In the 25 longest, writes to the history took at most 1 ms. Several coincided with `MADV_COLLAPSE`, whose thread took up to 74 ms of the process's own CPU
at a time. That run was late for only 0.14% of the time, so the collapse stayed. It is the first thing to remove if runs fail narrowly.
