# Memory that grew

## Problem

In a run of 128 processes with TLS, one reached 942 MB, against 249 MB in small clusters. Outside tests named a reference cycle that kept
0.5 MiB for each closed peer link, and saw another 0.5 MiB a minute on three routers. [An earlier census](process-model.md#full-collections-only-on-evidence) had found no garbage, in runs without router faults.

## Finding every cycle

`tests/integration/test_reference_cycles.py` runs real servers whose collector frees nothing. It drives requests of every API, broken connections,
lost workers, a partition and crashes, and lists the members of all cycles after each phase. The simulator would be quicker, but three of these four are outside the core:

| Cycle | Kept |
|---|---|
| A replica and its election | The log of every closed segment |
| A link and its own bound method, if TLS failed before `connection_made` | The link |
| A refused dial's error, its traceback and a future in aiofastnet | The frames of each dial |
| The same after a failed TLS handshake | The transport with its buffers |

The test ignores one closure that msgspec leaves the first time that it inspects a type.

## Growth without a cycle

**Wrong guess:** without cycles, memory is flat. These runs are `workloads/soak.toml --tls --routers 5 --scale 0.008` on a busy shared machine.
Cells are the resident MB of the routers that had not restarted.

| Build | 5 minutes | 15 | 25 | Later |
|---|---|---|---|---|
| Only the link's cycle fixed | 155 to 165 | 189 to 202 | 274 to 285 | Stopped |
| No cycles | 159 to 173 | 196 to 210 | | Stopped |
| Each member's clock counts the resume window | 171 to 174 | 202 to 208 | 229 to 231 | Stopped |
| **The journal counts it** | 171 to 174 | 194 to 201 | 209 to 214 | 217 to 221 at 30 minutes |

A count of live objects showed one router in 79 open segments after 7 minutes, and in 143 after 11. In 14 minutes no stream had ended as `abandoned`.
Each new leader started the 5 minutes of the resume window again, and the soak pauses each router every 5 minutes. So those streams kept their reservations and segments for ever.

| Option | Verdict |
|---|---|
| Compare the time in `UNREAD` with the new leader's clock | A wrong clock would end a stream early. |
| Each member notes on its monotonic clock when it applied `UNREAD` | Built in 768cdca, and useless in the soak: a pause of 8 s replaces a member, so none lasted 5 minutes. |
| **`UNREAD` has the elapsed time, and is repeated every 30 s** | Chosen. An abandoned stream costs ten more records. Open segments stay near 110. |

A reader's return has no record before its first token. If the leader fails in between, the next one counts the earlier absence too, so it always waits at least 60 s.

**The target, flat after 15 minutes of an hour, is still missed.** Live memory is flat, but the resident size grows by about 1.3 MB a minute, and no run lasted the whole hour.
One router's `mallinfo2` shows that the growth is free space inside glibc's heap:

| Minute | 11 | 21 | 31 |
|---|---|---|---|
| In use, MiB | 49 | 49 | 50 |
| Free, MiB | 25 | 37 | 50 |
| Python's blocks | 552,000 | 555,000 | 557,000 |

Which allocations fragment it is unknown. Not yet tried: `malloc_trim`, whose holes `MADV_COLLAPSE` would fill again; a lower mmap threshold than our 4 MiB; another allocator.

## What could block the loop

| Mechanism | Decision |
|---|---|
| Full collections every 3 to 6 hours, from 512 MiB, and by the rate of garbage | Deleted. One runs only above 1 GiB, once per doubling, and logs a warning. |
| Young collections every 0.1 s | Kept. They take about a millisecond, and free what an untested error path may leave. |
| `MADV_COLLAPSE` every 5 s, in a thread | Kept, by the figures below. |

Nine TLS processes on an otherwise idle 32-vCPU AMD EPYC virtual machine, three alternating pairs. Each side had one run with a slower host.
The load processes were pinned only in the runs without huge pages.

| Router µs per token | With huge pages | Without |
|---|---|---|
| 141,000 tokens/s | 30.0, 32.7, 29.9 | 33.0, 31.0, 30.8 |
| 179,000 tokens/s | 27.9, 29.6, 27.7 | 30.4, 28.6, 28.4 |

They save 2 to 3%, in each pair of like runs. The largest process had 173 MB either way, and no loop stalled for 0.1 s.
