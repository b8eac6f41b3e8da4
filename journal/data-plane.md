# A batched data plane

## Problem

Release 0.1.0 cost 26 µs of server CPU per token, and [its journal entry](cpu-per-token.md) concluded that only native
code could go further. A token crossed about 23 files, six serialization passes and four offset checks, each on objects
that had left the cache since the stream's previous token. The goal was half of that cost, in Python.

**The goal is narrowly missed so far.** Medians of three alternating runs on a quiet machine, in µs per token:

| | 0.1.0, nine processes | Nine processes | Six, which 0.1.0 cannot carry |
|---|---|---|---|
| The first pass | 26.0 | 20.6 | 18.1 |
| The [second](#the-second-pass-fewer-ticks-and-less-in-each), with a new HTTP server and cheaper requests (5b653c5) | 25.7 | 15.1 | 13.0 |

The third round of the last series was slower for no known reason: 16.5 and 15.6, while 0.1.0 had its best run.
[Earlier figures](earlier-figures.md#cpu-and-latency) has every run. The first new load generator alone lowered a server's figure by
4 to 9%, and the second somewhat more, so part of the gain is not the router's. On a virtual machine the second pass gave
18.4 and 15.4 µs against 21.4 and 24.2 in alternating runs.

## Options

A prototype without elections, scheduling or requests had compared token paths at 50,000 tokens/s per process, with a
synced quorum log. Its figures, in µs per token:

| Option | Cost | Verdict |
|---|---|---|
| A C relay without a journal | 6.4-7.4 | The floor: it is the kernel's TCP |
| Objects, as in 0.1.0 | 15.9-17.1 | |
| NumPy columns | About 1 more than Numba | Variable-length reports, UTF-8 and stop strings would each need a second, scalar path |
| **Loops over tables, compiled by Numba** | 9.7-9.9, and 13.5 with TLS | Chosen. It costs 208 MB installed, and a lightly loaded process has 189 MB resident instead of 60. |
| io_uring | 0.2 less, counting kernel threads | The time is in TCP, not in entering the kernel |
| TLS in HAProxy | 29 | |
| mypyc on 0.1.0 itself | 7 to 10% less than 0.1.0 | The bytecode loop was only 24% of the profile. Two defects passed the build and failed at run time. |

The prototype left stop strings, OpenAI's encodings and remote readers to the old scalar code. Most real clients use
those, and two paths would have to agree for ever, so here they are in the loops too:

- **An encoding is a template** with five placeholders, which the `readers` stage fills. A new encoding is data.
- **Stop strings** are an automaton over bytes, used twice: the leader ends the stream, and the reader hides the match.
- **A batch takes the outbox also inside one process.** That costs a few copies per tick, and it makes relayed streams,
  idle routers and the simulator run the code of the peak.
- **A row is a NumPy record to a loop and a ctypes structure to the control plane**, on the same bytes. Tables reserve
  address space instead of growing, so that no such view ever dangles.

## What each later change gained

On 8-core virtual machines at 36,000 tokens/s per process. Hosts differ by 15%, so the three routers of a run ran
different variants, rotated over three machines. Differences under about 0.7 µs are noise.

| Change | µs per token | Kept |
|---|---|---|
| `os.write` instead of the transport's `write` | -0.6, +1.3, -0.1 | No |
| Followers apply entries only at heartbeats | No gain | No |
| Without the private epoll for workers' sockets | +1.4, 0.0, +1.7 | The epoll stays |
| Without huge pages | +1.3, +0.4, +1.3 | They stay in plaintext |
| Without huge pages, with TLS (pairs of runs, one machine each) | +1.1, +1.5, -2.8 | Off with TLS: 273-285 MB resident instead of 915-929 |
| Without collector tuning and `mallopt`, together | +1.7, -0.4, +0.9 | They stay; not separated |
| The sleep on the event loop | Not measured: ticks replace it | No |
| Checking every stream once a second, although its tokens flow | 0.5 by a timer; now only streams with a lease, a standby or failed attempts | |

Numba counts references to every array that a helper receives, with atomic instructions, and does not inline helpers.
In a hot loop over 100 runs of 3 tokens, in µs per batch, on a busy machine:

| Helpers | Fence | Append | Decode | Render |
|---|---|---|---|---|
| As Numba compiles them | 56 | 5 | 114 | 125 |
| Inlined | 36-45 | 3-4 | 63-78 | 84-109 |
| **Inlined, and without reference counts** | 25-27 | 3 | 44-48 | 44-45 |

That is about 0.6 µs per token. `_nrt` is an option that Numba uses itself but does not document. A helper that
allocates under it fails to compile, so a mistake cannot reach a router.

After these, a token cost 21 µs: requests 6.1, writes to clients 4.4, reads from workers and pings 3.0, the four stages 2.6,
the journal's messages and the links 2.6, timers and garbage collection 1.3, and the log writer's thread 1.0.

## The second pass: fewer ticks, and less in each

Thread CPU timers around 55 code sections showed 1.8 log writes, 6.5 incoming frames and 13 wake-ups per tick, where one
write and four frames suffice. The runs are `evening-peak` at scale 0.04, with three pinned routers at 30,000 tokens/s
each, on virtual machines that needed 17 to 25 µs per token for the same build. Only runs on one machine are compared.

| Change | Gain, µs per token | Runs |
|---|---|---|
| The write starts when the previous tick's leaders have been heard, instead of after a fixed 5 ms, which a busy peer often missed. Timeouts are checked inside the tick. | 0.5 and 0.6; the writer's thread fell from 1.2 to 0.8 | One against two |
| With those: no heartbeat to a follower that exchanges entries; one kernel call for all destinations; a log's region allocated with its row; cached guard wrappers | 0.9 and 1.1 together, so about 0.4 for these four, which were not separated | A pair on each of two machines |
| A tick of 30 ms instead of 20 | 2.9, and 2.1 before the first row | A pair each |
| A hold of 50 ms instead of 60, which pays for that tick's latency | A loss of about 1, from the number of socket calls. Single pairs gave 0.3 and 1.9 per 10 ms. | An estimate |
| Without TLS, a compiled loop calls `recv` and unmasks whole reports. Everything else still goes to picows. | 0.85: the reads fell from 0.75 to 0.53-0.54 times the writes to clients | Three alternating pairs |
| [Full collections only on evidence](process-model.md#full-collections-only-on-evidence) | Pauses of 0.08 to 0.18 s, not CPU time | |

**The latency budget.** The p99 is the hold, the tick, and 8 to 20 ms for reading, committing and writing, which grow with
the CPU's utilization. On the slowest machine, with the first row's change where marked:

| Tick, ms | Hold, ms | Routers' µs per token | Added latency p50 / p99, ms |
|---|---|---|---|
| 20 | 60 | 24.9, 25.0; marked 24.4 | 46-50 / 88-94 |
| 20 | 70 | 24.7 | 52 / 102 |
| 30 | 60 | 22.9; marked 21.5 | 56 / 102 |
| 40 | 50 | 22.5 | 59 / 110 |
| 40 | 45 | Marked 21.8 | 57 / 105 |

30 and 55 ms gave 91 to 99 ms in runs of a minute, and 106 after four minutes on that machine with timers, so the hold is 50.

**Detection and handoffs.** A worker's deadline used to be judged 15 ms after the read that it relied on, and is now judged
at once. A replacement's early tokens are proposed as soon as `ASSIGN` commits, instead of a tick later. That offsets the
longer tick.
In the simulator, the mean stall of 40 handoffs changed by -30 to +28 ms without a standby, depending on the fault, and by
-14 to -24 ms with one. Pairs of `game-release` runs with the same seed, in seconds:

| Affected streams per run | Storm p50 before | After | Storm p99 before | After |
|---|---|---|---|---|
| 114 to 167, four pairs | 0.37, 0.43, 0.50, 0.46 | 0.38, 0.39, 0.48, 0.56 | 0.78, 1.12, 0.97, 0.97 | 0.99, 1.11, 1.10, 0.88 |
| About 700, with eight times the drops; three pairs | 0.45, 0.48, 0.50 | 0.51, 0.50, 0.51 | 1.04, 1.02, 1.04 | 0.93, 1.17, 1.08 |

On average the p50 is 22 ms higher and the p99 43 ms, with standard errors of 17 and 46 ms, so a small loss is not excluded.
In the one pair whose samples were kept, the mean was 0.506 s before and 0.502 after. The first two pairs had a hold of 55 ms.

**The remaining tricks,** with the three routers' variants rotated over three runs, on each of two machines:

| Without | µs per token | Verdict |
|---|---|---|
| Huge pages | +0.3, +0.7 | They stay |
| `mallopt` | -0.8, +0.1 | No gain in a router. It stays for the ledger, where each read otherwise maps memory and takes two page faults. |
| Young collections on a timer | They take 0.12 to 0.14 | They stay: without them every short-lived cycle would count toward a full collection. |

**Considered and not built:**

| Idea | Why not |
|---|---|
| Workers time their reports to the router's tick, which would lengthen the average hold by half a tick | A report that jitter delays past its tick waits a whole one. A margin for that leaves about 5 ms. |
| Delayed ACKs on workers' sockets. The ACK is three quarters of `recv`, 1.3 µs per token. | Reports come less often than the kernel's delay, so the ACK would only move to a timer. |
| Entries go promptly to one follower, and in batches to the other | An estimated 0.7 µs, but every hiccup of one disk would reach the clients. |
| One heartbeat per peer for all quiet segments | Abandoned streams keep about ten segments open, which doubles the journal's messages after four minutes and costs about 0.4 µs. It changes elections, and is the next step. |
| Ticks at low load | Under 0.08 core needs about 50 commits a second, and so a median latency near 15 ms, for CPU time that nothing else needs. |

## Where the rest goes

Commit 99ecdd7, which includes the new [HTTP server](http-server.md) and precedes the last changes of
[the request path](cpu-per-request.md): 18.4 µs per token, at a p99 of 90 ms, and 18.9 with the timers that gave this table.
By library the routers spend 41% in the kernel, 40% in the interpreter and 5% in compiled loops.

| Part | µs per token | Of that, the floor: the kernel's TCP |
|---|---|---|
| Writes to clients | 4.8 | 4.2 |
| Reads from workers: the loop 1.6, the poll and the hand-over 0.6, other frames 0.15 | 2.4 | 1.9 |
| Requests in the core: messages 1.2, applying entries 0.7, handoff timers 0.4, workers' control frames and events 0.6, accepting 0.3, other 0.1 | 3.3 | |
| Outside the timers: HTTP handlers, the ledger's client, and the event loop with 360 context switches a second | 2.2 | |
| The journal's messages and the links | 2.0 | |
| The four stages: loops 1.15, wrappers 0.4 | 1.6 | |
| Timers 0.65, young collections 0.1 | 0.75 | |
| The log writer's thread 0.4, other threads 0.15 | 0.6 | |
| Pings and reviews of workers | 0.45 | |
| The ledger's process, by difference | 0.9 | |
| **Sum** | **19.0** | **6.1** |

| Load of a process | Cores before the second pass | After |
|---|---|---|
| None | Not measured | 0.03, and 0.04 with 63 peers and the timers |
| 220 tokens/s, without ticks; added latency 2.3 ms at p50 | 0.31 | 0.29 |
| 3,500 tokens/s | 0.16 | 0.13 |
| The fixed cost, extrapolated from that and 30,000 tokens/s | 0.10 | 0.09 |

The extrapolation is not comparable with the 0.19 core below, which came from adding processes at a constant load.

## Wrong guesses

- **That the token path was the product.** The prototype's budget had 2.2 µs for requests and 1.3 for ticks and timers.
  They take 6.1 and 4.9. Code that runs once per tick or per request is about ten times slower than in a loop, because
  hundreds of socket calls pass through the caches between two runs. Microbenchmarks of such code predict nothing.
- **That a 20 ms tick would halve a process's fixed cost.** Nine processes instead of six cost 2.5 µs per token more at
  233,000 tokens/s, which is 0.19 core for each added process.
- **That a stream with flowing tokens has no timeouts.** A first attempt skipped all of them, and the checker found 3 to
  9 violations per run, most likely because the lease of a remote reader no longer expired.
- **That a fixed delay gives one write per tick.** It did only while every peer's flush took less than the delay.
- **That a due write may wait for the next tick's leaders.** With timers that run 30 ms late it waited twice, which the
  simulator's latency check found in one seed.

## Next

On the virtual machines, 13 µs needs another 5 off the 13 above the floor, and requests are 6.4 of those, with the ledger. Then come one heartbeat
per peer, and the relayed streams of a large cluster: each is a frame of its own there, and their cost is not measured.
With TLS, the reads from workers still go through picows.
