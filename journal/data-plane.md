# A batched data plane

## Problem

Release 0.1.0 cost 26 µs of server CPU per token, and [its journal entry](cpu-per-token.md) concluded that only native
code could go further. A token crossed about 23 files, six serialization passes and four offset checks, each on objects
that had left the cache since the stream's previous token. The goal was half of that cost, in Python.

**The goal is missed so far:** 20.6 µs against 26.0 on the same nine processes, and 18.1 on six, which 0.1.0 cannot
carry. [Performance](../docs/performance.md#cpu-and-latency) has the runs. The new load generator alone lowers a server's
figure by 4 to 9%, so part of that gain is not the router's.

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

## Where the rest goes

A process at 21 µs per token on those machines, before the last two changes and those of
[the request path](cpu-per-request.md). By library: kernel 35%, the interpreter 45%, compiled loops 6%.

| Part | µs per token |
|---|---|
| Requests, at 3.4 ms each | 6.1 |
| Writes to clients | 4.4 |
| Reads from workers, and pings | 3.0 |
| The four stages, with their wrappers | 2.6 |
| Per tick: the journal's messages and the links | 2.6 |
| Timers and garbage collection | 1.3 |
| The log writer's thread, at 80 writes a second | 1.0 |

## Wrong guesses

- **That the token path was the product.** The prototype's budget had 2.2 µs for requests and 1.3 for ticks and timers.
  They take 6.1 and 4.9. Code that runs once per tick or per request is about ten times slower than in a loop, because
  hundreds of socket calls pass through the caches between two runs. Microbenchmarks of such code predict nothing.
- **That a 20 ms tick would halve a process's fixed cost.** Nine processes instead of six cost 2.5 µs per token more at
  233,000 tokens/s, which is 0.19 core for each added process.
- **That a stream with flowing tokens has no timeouts.** A first attempt skipped all of them, and the checker found 3 to
  9 violations per run, most likely because the lease of a remote reader no longer expired.

## Next

13 µs needs the request path near 1 ms (-4), and about half of the per-tick cost (-2). A tick costs the same with few
tokens as with many, so a longer tick with a shorter hold, or one segment per machine instead of per process, would
reduce it. Neither was tried.
