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

The interval [is now 5 s](bugs/record-13-resume-window-restarts.md), and a reader's return [has a record](bugs/known-14-abandoned-within-window.md).

## Holes in the heap

Live memory was then flat, but the resident size still grew by up to 1.3 MB a minute. Several soaks ran side by side, and each router recorded
`mallinfo2`, `malloc_info`, Python's allocator statistics and the sizes of its containers. The growth was free space in glibc's main heap,
most of all in holes of 128 to 256 KiB: 2 MB after 5 minutes, and 8 to 10 after 15.

aiofastnet allocates 256 KiB for each read, and shrinks it to the data. If a lasting object then lands at its start, the rest is too small
for the next read, which extends the heap. Links now read into one shared buffer (0b1fd7f), and those holes are gone.

Cells are the resident MB of two routers that never restarted.

| Build | Python | 15 minutes | 30 | 45 | 60 |
|---|---|---|---|---|---|
| 9ea70c7 | 3.11 | 197, 185 | 200, 203 | 216, 212 | 222, 220 |
| Only the shared buffer | 3.11 | 183, 176 | 184, 178 | Stopped | |
| Also the last two options below | 3.14 | 162, 159 | 164, 163 | 168, 165 | 169, 166 |
| **The same on 99d4357** | 3.11 | 144, 142 | 148, 150 | 150, 150 | 150, 151 |
| **With PostgreSQL and another seed** | 3.14 | 162, 159 | 166, 165 | 171, 169 | 172, 171 |

The last two runs were valid. The other full hours were not, because the shared machine delayed the load generator. None had a violation or an unplanned exit.

**The resident size still gains 6 to 12 MB after minute 15,** of which 0 to 2 come after minute 45. From minutes 15 and 20 to 40 and 45, Python's live blocks gained
under 1 MB and its arenas 3, and glibc's memory in use had no trend. Both allocators keep the space of their busiest moment, as when another router is down.
No run was longer than an hour.

| Other option | Result | Verdict |
|---|---|---|
| One malloc arena for all threads | The other arenas have 4 MB together. | Stopped after 4 minutes |
| An mmap threshold of 300 KB, with a trim threshold of 4 MB | 179 and 183 MB at 15 minutes, against 180 to 197 | The buffers are below it. |
| `malloc_trim` every 10 s, without huge pages | 132 and 136 MB at 15 minutes, but as much free space | It hides the holes, and loses the huge pages' CPU gain. |
| The shared buffer without `mallopt` | 177 and 178 MB at 30 minutes | As good, but the ledger's reads from PostgreSQL need the thresholds. |
| **A trim threshold of 4 MiB instead of 32** | One burst had left 12 MB at the top of a heap. Not measured alone. | Kept |
| **No huge pages for tables** | Small tables took 2 MiB each, or 26 MB in a process. The cost in CPU was not measured. | Kept |

## What could block the loop

| Mechanism | Decision |
|---|---|
| Full collections every 3 to 6 hours, from 512 MiB, and by the rate of garbage | Deleted. One runs only above 1 GiB, once per doubling, and logs a warning. |
| Young collections every 0.1 s | Kept, for what an untested error path may leave. While they find nothing, they now run [only in every tenth interval](request-steps.md). |
| `MADV_COLLAPSE` every 5 s, in a thread | Kept, by the figures below. |

Nine TLS processes on an otherwise idle 32-vCPU AMD EPYC virtual machine, three alternating pairs. Each side had one run with a slower host.
The load processes were pinned only in the runs without huge pages.

| Router µs per token | With huge pages | Without |
|---|---|---|
| 141,000 tokens/s | 30.0, 32.7, 29.9 | 33.0, 31.0, 30.8 |
| 179,000 tokens/s | 27.9, 29.6, 27.7 | 30.4, 28.6, 28.4 |

They save 2 to 3%, in each pair of like runs. The largest process had 173 MB either way, and no loop stalled for 0.1 s.
