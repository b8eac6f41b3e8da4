# CPU per delivered token

## Problem

The target is 15 µs of server CPU per token on `evening-peak` with default settings, at a p99 added latency of at most
100 ms. A second target keeps the cost at 64 routers within 15% of that at 4. **Neither is met.** A router process
takes 25-33 µs at 23,000 tokens/s and about 56 µs at 5,800 tokens/s. The SQLite ledger adds 1.2 and 3.0 µs.

All figures are from a 32-vCPU AMD EPYC guest with CPython 3.11.7 without PGO, over loopback. Other work loaded the
machine heavily (load average 25 to 180), so only comparisons within one run are reliable.

## Roofline

Earlier prototype measurements on the same kind of machine, in µs per token at 40 tokens/s per stream:

| Tokens per frame | C, one `recv` and one `send` | Python leader with a quorum log | Each follower |
|---|---|---|---|
| 1 | 16-19 | 28-37 | 2.1-2.8 |
| 2 | 6.6-9.7 | 16-19 | 1.2-2.0 |
| 4 | 3.0-5.1 | 8.4-9.9 | 0.6-1.1 |

A hold of 60 ms gives about three tokens per frame. Interpolated, that is 12 µs for the leader, 2 for two followers and
1 for the ledger. So 15 µs is the cost of a prototype without authentication, failure detection, scheduling,
backpressure or checksums. The kernel's part, about 6 µs, includes the receiver's side of the loopback.

Memory explains why Python's share is larger than its instruction count suggests. Latency of a dependent random read:

| Working set | 2 MB | 8 MB | 32 MB | 128 MB |
|---|---|---|---|---|
| 4 KiB pages, ns | 186 | 192 | 224 | 409 |
| 2 MiB pages, ns | 184 | 193 | 205 | 250 |

Each core has 1 MB of L2, and the shared L3 gives no visible benefit. A stream is touched every 75 ms, by which time its
objects and its two sockets have left the cache. Five misses cost a microsecond.

## Profile

At 25,000 tokens/s, before pinning and huge pages:

| Part | Share |
|---|---|
| Event loop and `recv` | 19% |
| `send` to the client | 17% |
| Receive chain: decode, session, fence, record | 14% |
| `apply_entry` on three members | 12% |
| Requests | 9% |
| Timers | 8% |
| Writer threads | 7% |
| Publish chain: reader, encoder | 6% |
| Flush and peer links | 6% |

## Method

Consecutive runs of one build differed by 25%. So the three routers of one run each ran a different build, and their
CPU time per token was compared over the same 12-15 s. The builds rotated over the routers in three runs. In quiet
periods this resolves about 1%. Under heavy load a single comparison varied by about 4%.

Six builds in one run of six routers failed as a method: the routers' shares ranged from 6,000 to 17,000 tokens/s, and
the fixed cost of a process hid every other difference.

## Experiments at 23,000-25,000 tokens/s per process

A list gives each run's result. A single figure is from the first round of experiments.

| Change | CPU per token, % | Decision |
|---|---|---|
| Sleep between polls, four polls per tick | -4.5 | Adopted |
| Fewer objects per token, with that sleep and a 70 ms hold | -10 together | Adopted, but with a 60 ms hold: 70 ms gave a p99 of 103-108 ms |
| Pin the process and its threads to one CPU | -14, -20 | Adopted when a router has one process for each CPU |
| The same, with huge pages, at a load average of 55-150 | +3, -16, +2, -4, -9, -13 | See below |
| `MADV_COLLAPSE` on the heap every 5 s | -8, -11, -1, -13, -6, -4, -9, -6, -3 (mean -7) | Adopted |
| An arena allocator in C on huge pages, and `glibc.malloc.hugetlb=1` | -13, -7, -3, -11, -8, -5 (mean -8) | No better than the previous row, and needs a compiler |
| `PYTHONMALLOC=malloc` with `glibc.malloc.hugetlb=1` | +1, +1 | No gain |
| Followers apply 32 entries at a time | -3 | Not adopted |
| Followers apply 48 entries at a time | -6, -4, +1 | Not adopted: a takeover would have to replay, and reads from a follower would lag |
| Scan the workers' deadlines every 40 ms instead of 20 | -4, -4, +2 | Not adopted: it delays every failure detection |
| 80 ms hold | -5 | Too much latency |
| 20 ms tick | -4.5 | Too much latency |
| 20 ms tick with 10 ms between polls | -9 | Too much latency |
| 20 ms tick, and followers write without waiting for their tick | -4, +3, +1 | No gain: half the entries, but more disk writes |
| Debian's Python, built with PGO | -2 | The operator's choice |
| Software prefetch with `map(attrgetter(...))` | +4 | Slower |
| The same, with reports processed in batches | +12 | Slower |
| A load generator that sleeps instead of blocking in `epoll` | 0 | No gain |

tcmalloc ran only in the six-router runs, so it has no usable figure. `O_DIRECT`, reused log files and a request path
without aiohttp were not tried. The profile bounds them at 7% and 9%.

### Pinning

Without it, the kernel may wake a process on another CPU after any of its 400 sleeps per second, with an empty L2.
Pinning also puts the writer thread on the event loop's CPU. That thread's share fell from 3-5% to 2% in the first two runs.

A pinned process cannot leave a CPU that something else uses. Whole runs at scale 0.03, one after another, on CPUs that
other work also used:

| Placement | Load average | Tokens/s | Server µs per token | Added latency p99, ms | Outcome |
|---|---|---|---|---|---|
| Not pinned | about 25 | 66,600 | 34.3 | 102 | No violation, no 429 |
| Pinned | about 35 | 65,200 | 29.7 | 246 | No violation; 6% of requests got 429 |
| Pinned, without huge pages | 28, rising to 239 | 66,500 | 32.9 | 236 | Invalid: the load generator was late |
| Pinned | 142, falling to 36 | 16,600 | 60.7 | 32,600 | Overload, with 8,972 violations; those inspected were silences |

In the last run each router used a third of a core and shed no load. The likely cause, which was not isolated, is that
the load shedder required 92% utilization, which a process that is denied its CPU never reaches. It now also sheds when
its timers are 80 ms late on average; that run was not repeated.

So a router pins only when it has as many processes as CPUs, which is the default on a machine of its own. With fewer
processes it does not pin. `nobleflow bench` pins only with `--server-cpus`. Latency on dedicated CPUs was not measured.

### Huge pages

The first attempt replaced pymalloc with `malloc`, because glibc can request huge pages and CPython 3.11 cannot. It
measured nothing, which suggested that the TLB did not matter. That was wrong: with pymalloc kept, huge pages save 7%.

CPython maps arenas of 1 MiB, so a page fault cannot use a 2 MiB page. `MADV_COLLAPSE` converts them afterwards, from a
thread, and covers the `malloc` heap too. About 75 of a process's 110 MB become huge pages, and its resident size is
unchanged. Collapsed pages are no longer shared with the supervisor. Linux before 6.1 refuses the call and gains nothing.

## The fixed cost of a process

A process that batches uses about 0.3 core at 5,800 tokens/s and 0.7 core at 23,000, so 0.15-0.2 core is fixed. Every
tick runs the journal's code with a cold cache for about three segments that it leads and six that it follows, and
makes one disk write. Whole runs with three routers and 17,300 tokens/s in total, one run each, at the same time:

| Tick, ms | Between polls, ms | Router, µs per token | Added latency p50, ms | p99, ms |
|---|---|---|---|---|
| **10 (default)** | 2.5 | 56.1 | 40 | 83 |
| 10 | 5 | 50.9 | 43 | 90 |
| 20 | 5 | 44.5 | 50 | 101 |

Rotated comparisons agreed: -9% and -19%. A 20 ms tick whose followers write at once cost 3% more than the default.
Small processes could spend their remaining 17 ms of latency on about 15% less CPU. That would leave them far from the
15% target, so the tick stays one constant, `max_flush_interval_seconds`. Use fewer and busier processes instead.

## What limits us

- The latency limit fixes about three tokens per frame, and each frame costs a `recv` and a `send` on cold sockets.
  With the event loop, those take 36%, or about 10 µs of the 15.
- The rest is Python that waits for memory, and no part of it exceeds 14%. The changes that helped most improved
  cache and TLB behavior without changing the token path.
- The rejected changes that keep the latency add up to about 8%. Reaching 15 µs on this hardware needs a token path in
  native code with compact per-stream state, or a higher latency limit.
