# CPU per request

## The problem
With tokens batched, `evening-peak` still spent about 3.4 ms per request outside the token path: 6 of 21 µs per token.
The target was 0.6 ms. **It was missed:** the changes below save about 0.4 ms.

A process gets about 62 requests a second, so 1.2 per tick. Between two of them some 600 tokens pass and evict the
request path from the caches: an HMAC took 90 µs, and a receipt 45. At this rate there is little to batch.

## Method
`evening-peak` at scale 0.047 on an 8-core virtual machine: three pinned one-process routers, each with 36,000 tokens/s,
plaintext, a new connection for each request. 1 µs per token is 0.58 ms per request. A stack sampler found the
functions, and timers around them measured 25 s of steady load.

Hosts differ by 15%, so the three routers of one run ran different variants. They differ by up to 1 µs per token
themselves, so the variants were rotated wherever a process's total was compared. Totals leave out garbage collection,
because a full collection falls into only some windows.

## Changes
| Change | Before | After | Gain per request |
|---|---|---|---|
| A busy process accepts once per tick, 5 ms before the flush | | -0.28, -0.37 and -0.44 µs per token on the three routers, in four runs | About 200 µs |
| Placement rules a worker out by its prefill time and load, before it reads the row, the queue and the eligibility. The choice is the same. | 360 µs | 190 µs | 170 µs |
| A client's `TCP_INFO` is read again only when its silence can have reached 4 s. Detection is as early. | 4.2 ms per second | 1.6 ms | 40 µs |
| A claim reads an archived stream's summary, and not its tokens | 139 µs | 96 µs | 40 µs |
| Signatures copy a keyed HMAC, in place of `hmac.digest` | 123 µs for two | 85 µs | 40 µs |
| The error of a refused or disconnected request no longer forms a cycle with its frame | 50 to 150 objects collected in 25 s, and 357 in a full collection | 0 in both | No time; full collections stay rare |

The rows sum to 0.5 ms. All six together, against the same tree without them, saved 0.61 and 0.74 µs per token in two
pairs of runs with the routers' variants exchanged: 0.4 ms per request, or 3% of a router's CPU time.

**Accepting per tick** costs a new connection 10 ms on average, of which half would have been spent waiting for the flush.
With all three routers changed, one run each on one host: 21.4 µs per token against 21.6, a median time to first token
of 1.053 s against 1.056, and added latency of 49 ms at p50 and 95 at p99 against 53 and 107. It does nothing for reused
connections. It is off with TLS, while the process is idle or draining, and for the tick after one in which a poll did
not empty the backlog.

**Types in `cast` are quoted** in the data plane. The sampler showed `typing` at 0.23 µs per token: `cast(NDArray[Any], …)`
builds the type on every call, 4 µs hot and about 20 cold, for each list of events. Quoting saved 0.2 µs per token in one
pair of runs; a second pair, on a disturbed host, gave 1.0. This gain is on the token path, and is not in the sum above.

## Tried and rejected
| Attempt | Result |
|---|---|
| Write the log at 0.4 of a tick instead of 0.25, so that late entries share the write | 57 writes a second instead of 80. One such router among two others saved about 1 µs per token, which looked like the largest gain. With all three changed, the total was 21.7 against 21.2 to 21.8, and added latency rose to 66 ms at p50 and 128 at p99. Why it rose by more than the 3 ms of delay was not found. |
| Queue a worker's control frame behind its unparsed reports, instead of parsing them at once | 52 parses a second instead of 68, but at most 0.05 µs per token: the extra parses were small and warm. Not worth a second queue. |
| Accept every 40 ms, and read clients' closes per tick too | No better than accepting every 20 ms (-0.5 against -0.7 µs per token in three rotations) |
| A ledger batch every 40 ms instead of 20 | 23 batches a second instead of 40, but under 0.1 µs per token, and the ledger stayed at 0.8. Each request would wait 10 ms longer. |
| Young collections every second instead of every 100 ms | The same 0.18 µs per token, in pauses of 7 ms. The cost is per surviving object. |
| Log files filled with zeros instead of `fallocate` | 0.67 µs per token in the writer thread against 0.70 |

## What remained
From the sampler, in µs per request. It charges time in C to the nearest Python frame, so these are estimates.

| Part | |
|---|---|
| Accept, aiohttp's parser, tasks and router, close (before accepting per tick) | 750 |
| Reading, decoding and encoding the prompt: 850 token ids at the median, as Python integers | 400 |
| Applying the records on three members, with their table rows and the archive | 450 |
| The worker's `Accepted` and `Claim`, and the commands to it | 450 |
| Placement and the slot's bookkeeping | 350 |
| Ledger calls in the router, without the leader's start | 150 |
| Young collections | 100 |

No item dominates. The second round began with this table.

## Second round: behind the handler

This covers a request from its decoded body on. **The target is still missed:** about 1.9 ms remain of 2.5, without the
HTTP server and the ledger's process.

### Method
The same workload and machines. Exclusive thread-CPU timers wrapped about twenty entry points for 28 s of steady load, on
all three routers. One host ran one build at 15.4 and at 18.6 µs per token within minutes, so every figure is scaled by
the time of `ReaderTable.write_tokens` in the same run, which no variant changed, to a host where that takes 2,440 µs per
request. Scaled figures of one build repeat within 1 to 6%. The sums include the timers' own cost, for about 70 calls per
request, and the writes of a response's first and last event.

`py-spy --nonblocking` was of no use: it failed to read 12% of its samples and tore others, most of all in short calls.
Counting bytecodes in the simulator was: a request made about 1,200 Python calls, and 160 of them were in the handoff.

### Changes
| Change | µs per request before | After | Gain |
|---|---|---|---|
| A compiled loop turns the prompt's JSON array into the same MessagePack as before, so no format and no request hash changed | 253 (one run) | 120, 122 | 130 |
| A table keeps its rows' ctypes views, and clears a row by a slice assignment | 2,185, 2,160 | 2,161, 2,142 | 20, within noise |
| A serving follower applies entries in groups: records | 320, 336 | 275, 264 | 60 |
| The same: appending the tokens | 255, 264 | 200, 193 | 60 |
| The handoff is not advanced while a new worker answers or prefills, nor for its first token: 5.5 calls instead of 13 | 291, 294 | 145, 148 | 145 |
| The periodic round skips quiet streams after one comparison | 105, 107 | 47, 47 | 60 |
| The leader reports `paid` unasked, so the worker sends no claim. The further frame's cost is included. | 314, 321 | 214, 238 | 90, and one read of a socket |
| SETTLED is proposed in the periodic round, about 15 at a time, instead of one by one | 377, 386 | 320, 336 | 55 |
| The ledger reads its links once per small batch | 0.76, 0.73 µs per token | 0.66, 0.64 | 55 |

The handoff, the round, the payment and SETTLED were one commit; each row is its own timer in the same two pairs of runs.
Together they saved 406 and 346 µs. With the followers, the sum of all timers fell by 320 and 530 in two further pairs.
All of that was at a tick of 20 ms. At 30 ms, which also calls the handoff less often, that commit saved 10% in one pair.

**The costs.** A follower's copy lags by up to 12 entries, which a takeover must apply first, and it fetches a missing
vocabulary that much later. `is_settled` turns true up to 0.5 s after the ledger has settled. The settlement itself is as
prompt as before.

### Tried and rejected
| Attempt | Result |
|---|---|
| Admit every 100 ms instead of every 20, so that six requests share warm caches | Admission's steps cost 15 to 50% less, but a router only 2.5% less; every 60 ms, 1%. Not built into the core. |
| Hold settlements for a common ledger batch every 80 ms | Not built. A wallet with a concurrency limit of 1, or with little credit, would be refused its next request on another router. |
| SQLite pages of 1 KiB, and fewer checkpoints | 0.75 µs per token twice: no gain |
| A blocking sleep between the ledger's batches | 0.59 and 0.58 µs per token, a little better than pausing the links. It would also stop scans and the retention task. |
| Followers apply only at a heartbeat timer | 140 µs, but it delayed an idle follower too. Now a group ends when the last entry commits. |

### Wrong guesses
- **That the request path is slow only because it is cold.** Six admissions in a row still cost three quarters each. The rest is
  the number of calls.
- **That followers gain nothing from groups.** [The first attempt](data-plane.md#what-each-later-change-gained) compared
  totals, whose noise was three times the gain.
- **That the prompt cost 400 µs.** The sampler had charged it with reading the body.

### What remains
| Part | µs per request |
|---|---|
| Applying six records on three members, with the archive, and decoding every entry | 270 |
| Commands to the registry, half of it four writes to the worker's socket | 205 |
| Choosing the worker among 48 or more | 185 |
| The reader's messages, with the first and last event | 180 |
| The handoff, and the reports to it | 170 |
| The prompt: validating its JSON, packing it, and the conversation key | 120 |
| Seven reports of prefill progress, the first token and the last | 120 |
| Holding the slot; starting the leader; the reader and the receipt | 110; 105; 95 |
| The leader's reactions to commits and to the last token | 155 |
| Ledger calls; the worker's `Accepted`; the periodic round | 65; 60; 45 |

Not tried: placement in a compiled loop, estimated at 90 µs, would split the cost function between two packages. Prefill
progress could stay in the data plane, and `Stop` could share a write with the payment. Together these might reach 1.3 ms.
0.6 ms needs the common life of a stream, from INTENT to SETTLED, on rows and in loops, with objects only for a stream
that has a fault. That is a second implementation of the state machine, beside the one that the simulator checks.

## Third round: halving the core's part

**Missed: the changes save about a fifth.** No record and no round trip was removed.

### Method
`python -m benchmarks.request_cost` runs three simulated processes, each at 1/64 of the peak, and subtracts a run with as
many tokens but no requests. It has no sockets and no ledger client. Its count of bytecodes is deterministic, so each row
below compares a commit with its parent. The count does not see time in C, and work in other areas added about 4,000.

| Change | Bytecodes per request |
|---|---|
| A punctual first job skips the handoff's rules for a search | 37,275 to 34,126 |
| Placement is a best-first search with the same cost function | 34,168 to 31,505 |
| Records are dispatched by their exact type | 34,198 to 33,169 |
| An admitted job is confirmed without leaving its pool's counts | 30,679 to 29,806 |
| Wallet shares track only the prefills that block slots | 31,505 to 30,679 |
| The periodic round selects its streams by their rows | 29,806 to 29,144 |
| A new stream's caller attaches without a message, and an ended stream skips the handoff's checks | 37,694 to 37,150 |
| Peer messages are dispatched by their exact type, because a failing `isinstance` calls a metaclass | 40 more; not timed by itself |
| A receipt is encoded with six shifts | 104 more, but 2.4 µs instead of 7.5 on warm caches |
| `ignore_eos` is stored beside the prompt, which the leader no longer decodes | Not counted; a sampler had shown 30 µs |

CPU time was measured with all ten against the same tree without them: four alternating runs of three seeds, on Python 3.11
and an otherwise idle 32-core virtual machine. The four pairs saved 15, 26, 23 and 5%.

| Requests arrive | µs per request before: median (range) | After |
|---|---|---|
| At random | 2,208 (1,963 to 2,555) | 1,766 (1,517 to 2,429) |
| Together every 0.12 s (`--batch-seconds`) | 2,038 (1,708 to 2,303) | 1,461 (1,102 to 2,066) |
| Together every 0.48 s | 1,745 (1,493 to 1,909) | 1,183 (1,066 to 1,410) |

### Not built
| Option | Why |
|---|---|
| Admit requests in batches | A tick has 2 to 4. Batches of 7 gain 8 to 17%, within the noise, and delay each first token by 60 ms on average. Batches of 30 gain 21 to 33%, for 240 ms. |
| No INTENT record | An estimated 2 to 3%. A new leader needs it to withdraw a reservation. |
| Prefill progress in a kernel | About 5,000 bytecodes, the largest group that remains. The speed estimates and the prefill queue would have to move to rows. |
| A kernel for each common transition | One cold kernel call, with its batch, takes about 130 µs, which a tick's few requests do not repay. |

**A wrong guess:** that a small fleet would do as the harness. Placement and prefill reports only show with the peak's
workers and prompts.

## Fourth round: the whole request, with TLS

The target was half of release 0.2.0's cost, from the accept to the close, on all three members. **It was missed: 0.85.** Of that
gain, this round's changes are 6 to 9%.

### Method
`python -m benchmarks.cpu_budget` runs three TLS routers at 1/64 of the peak each. The kernel signals each event loop after every
0.5 ms of its CPU time, and a handler records the Python frames. Unlike a timer, that costs nothing per call. Unlike a sampler in
Python, it sees a system call or a library where it runs. The ledger's process and the routers' other threads are not included.

Four clusters ran at once, on eight cores each of a 32-core AMD EPYC virtual machine, three times. The runs end with the sampling, so
no checker judged them. In the second, 0.2.0 was overloaded and refused 12% of the requests, so the rows are means of the other two.

| µs per request | 0.2.0, Python 3.11 | 9ea70c7, Python 3.14 | **c1569f4, Python 3.14** | Accepting in every second tick |
|---|---|---|---|---|
| The handshake, and reading the request | 712 | 610 | 617 | 570 |
| Accept, read queue, liveness, close | 386 | 378 | 346 | 306 |
| HTTP, authentication, the prompt | 329 | 338 | 280 | 261 |
| Admission and the ledger's client | 215 | 201 | 216 | 192 |
| Placement and the slot | 286 | 260 | 202 | 176 |
| The leader and its handoff | 342 | 284 | 292 | 284 |
| Commands to the worker, and its `Accepted` | 232 | 202 | 177 | 172 |
| Prefill progress, first and last token | 159 | 146 | 50 | 50 |
| The reader | 121 | 87 | 95 | 88 |
| Decoding and applying entries on three members; archive; snapshots | 270 | 284 | 292 | 290 |
| Young collections | 54 | 56 | 60 | 58 |
| **The sum in each run** | 3,323, 4,137, 2,887 | 3,088, 2,991, 2,602 | **2,820, 2,753, 2,436** | 2,586, 2,513, 2,307 |

The sums leave out a request's six writes, which now share the tokens' system calls and cannot be told from them. Together with
pings, they took 506 µs in 0.2.0, and queueing them now takes 102. If sending them were free, the ratio would be 0.75.
On Python 3.11 the new code costs 7 to 15% more than on 3.14.

### Changes
| Change | Commit | Bytecodes per request, simulated | Its row, µs |
|---|---|---|---|
| The ingress kernel records prefill progress, samples the speed and moves the step deadline. A control frame no longer searches the queued reports. | 7776a70 | 29,781 to 24,787 | -96, and -38 for `Accepted` |
| Kernels bound the placement cost of every worker from its row, for handoffs and standbys too. The whole pool is compared, not a sample. | 3cba6e2 | 24,787 to 20,283 | -58 |
| A small buffered body reserves no memory, and its brackets are counted with `memchr` | 9a5395d | | -58 |
| A queued connection leaves its epoll set only when a second poll finds it | a265b79 | | -32 |
| `Prepare` is sent when the ledger answers, not at the next tick | c7631a2 | | About +13 |

With the first, second and last of these, the simulated `evening-peak` has a first token after 0.877 s instead of 0.918 at the median,
and after 2.43 s instead of 2.39 at p99 (14,853 streams of three seeds).

### The alternative: larger batches
Commit 640f5ca accepts connections in every second tick, so 7 requests instead of 4 pass through each step together. The next commit
removes it.

| Accepting every | Cost against the same run's baseline | Mean wait added, by calculation |
|---|---|---|
| 2 ticks | 0.92, 0.91, 0.95 | 30 ms |
| 8 ticks | 0.84, 0.81, 0.86 | 210 ms |

Two ticks save 2% of a router. Every first token and every resume after a router's failure would pay for that.

### Tried without a gain, or not built
The attempts are one run each, with a variant on each of three routers, on a busy host.

| Option | Result |
|---|---|
| mimalloc for Python's objects; mimalloc for `malloc` | Within 3% |
| Young collections after 60 allocations, while the objects are warm | The same total |
| One read batch of 20 ms, so that handshakes run in a row | The read queue fell from 277 to 210 µs; the handshake and the total did not |
| Only one signature algorithm; only TLS 1.3 | 191 and 195 µs instead of 196, for a warm first flight in a loop |
| Placement's fields adjacent in the row | Nothing. Prefetching the rows took a cold scan of 470 workers from 102 to 46 µs, and is kept. |
| No `INTENT`: a new leader has the ledger withdraw what its segment did not accept | Not built. It saves a commit before the first token, but each takeover would scan a segment's receipts in the ledger. |
| Reading a few connections together, without the read queue | Not built. An estimated 120 µs, but their time could no longer be [charged to each cause](work-accounting.md). |
| A router's processes accept in turns from one listener | Not built. It gives larger batches without a wait, but a paused process would delay the others' clients. |

### What remains, and why
The profile is flat. Apart from the handshake, the collector and the decoding of entries, no function takes over 40 µs by itself.
Of 1,400 µs in the control code, 720 were in the interpreter's own loop. The handshake's first flight takes 196 µs in a loop, and all
of its row about 600 in a router, where only about 130 are cryptography.

Half of 0.2.0 is 1,550 µs. The first three rows are 1,240 before a request reaches the core. So the core would have to fall from
1,380 to 310, while the two steps that moved to rows fell by 66% and 22%. The leader's and the followers' states are still objects.

**A wrong guess: that the count of bytecodes predicts the time.** It fell by 32%, and the time by 8%. The removed bytecodes were loops
and repeated events, which run on warm code. Those that remain run once for each request.
