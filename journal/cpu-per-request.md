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

## What remains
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

No item dominates. 0.6 ms needs a request path without aiohttp's two tasks and a prompt that is never turned into Python
objects, and then fewer steps in admission. Neither was tried.
