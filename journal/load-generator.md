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

## Results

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
on the fastest.** The next steps would be native prefill steps and a TLS library with a cheaper handshake.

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
- Routers began to pad chunk sizes with zeros. The native parser refused those, so Python parsed every event: correct
  results, and an invalid run. A test now feeds it a real router's bytes.
