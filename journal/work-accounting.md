# Work is charged to its cause

## Problem
In 0.2.0 one sender could stop a router for everyone, within all its limits:

| Input | Effect on other users |
|---|---|
| No credential: 1,000 connections, each with two `GET /healthz?%&%&…` of 8 KB | Stalls of 18 to 27 s, and a takeover |
| No credential: idle connections up to `max_connections` | None of 20 requests was served |
| A worker with 256 invented jobs, and ten reports of 60 KB | Stalls of over 20 s |

There were limits on frames, chunks, handshakes and bytes. Each covered an input that somebody had thought of.

## Options
| Option | Verdict |
|---|---|
| A rate limit for each source address | Behind a load balancer all clients have one address. A limit that stops a flood would also stop a reconnect storm. |
| A limit for each connection | A sender opens more connections. |
| Close a source that is over its share | That is the load balancer again. |
| **Measure the CPU time, and read in order of debt** | Chosen. Nobody waits while the process has idle time. |

## Design
A cause is a source address or IPv6 network, or after authentication a wallet, a worker or an operator's token. It has one
number: the time at which its debt is repaid, at a tenth of the CPU. Each read and each step of a request's task is measured
with the thread's CPU clock, which a pause of the process does not advance.

- **Between causes** the least debt goes first. **Within a cause** the connection that has used least goes first, and a
  started handshake precedes a new one.
- **A batch** lasts for a quarter of the other work since the previous one, from 1 to 20 ms. This is the
  [handshake queue](reconnect-storms.md), extended to all input.
- **Workers' reports** are parsed together, where no clock can separate them. They are charged 1 µs per byte, which is meant
  to be too much. A worker that this puts over its share is read alone and measured, so only measured time disconnects it.
- **Connections are shared in the same way.** A full port closes the oldest 2% of the causes that have the most.

This replaced the handshake queue, the frame rate with its burst and allowance, the limit on chunks, and the rule that
closed spare connections at half of the limit.

Three limits remain or are new. A query has at most 255 parts, because the first read of a connection is never charged in
advance, and other users of its address wait for it. Large bodies keep their own budget, because one decoding cannot be
split. Extra readers of a stream are limited, because their cost is in writes, which are not measured by cause.

## Result
`python -m benchmarks.floods`: 7 s of one flood at one of three routers, which carry 240 streams. Commits a2b7f68 and 94b177f
ran alternately, three times, with each cluster and its load on four cores. Without a flood the longest stall was 0.08 to 0.15 s.
Half of the 40 new requests come from the flood's own address.

| Flood | Longest stall, s, before | After | Requests accepted, before | After |
|---|---|---|---|---|
| `long-queries` | 1.32, 1.31, 1.31 | 0.12, 0.10, 0.09 | 0, 0, 0 | All |
| The same with TLS | 1.58, 1.52, 2.48 | 0.10, 0.16, 0.17 | 10, 4, 6 | All |
| `idle-clients` | 0.13, 0.13, 0.14 | 0.13, 0.09, 0.14 | 0, 0, 0 | All |
| `reports` | 1.05, 0.49, 0.51 | 0.14, 0.08, 0.10 | 15, 40, 19 | All |

The last row includes a fix of quadratic work in the scheduler. The read queue alone, without the limit on a query's parts,
kept `long-queries` at 0.3 s in three runs on a busy host and 1.6 s in a fourth, but accepted only 3 to 19 of 20 requests from
the flood's address.

## Users who share an address with a TLS flood
An outside test ran 1,500 looping handshakes, and users of the same address lost 4 of 20 connections. Those had waited for the queue's
4 s. The flood's OpenSSL preferred P-384, which [costs the router eleven times as much](connection-table.md) as X25519.

One process, whose flood sends a ClientHello, waits for the answer and reconnects. The machine's load average was about 100.

| Connections of the flood | Accepted of 20, from its address | Their median wait, s | From another address |
|---|---|---|---|
| 1,500 with P-384 | 17, 15, 16 | 3.8, 4.1, 3.6 | 20, 20, 20 |
| 1,500 with X25519 | 20, 20, 20 | 1.3, 2.3, 2.5 | 20, 20, 20 |
| 5,000 with X25519 | 6 | | 20 |
| 15,000 with X25519 | 15 | | 14 |

| Option | Verdict |
|---|---|
| **Stop offering P-384** | Chosen. TLS 1.3 requires P-256, so a client that prefers P-384 loses one round trip. |
| Newest first | Not built. Every order that cannot tell users from the flood loses the same share of both, and this one lets old connections expire even in a small flood. |
| No timeout for handshakes | Not built. A request must be answered in about 4 s, and the reset sends its client to another router. |
| A share for each kind of ClientHello | Not built. A flood that varies its hello would precede every popular browser. |

**The limit remains:** a handshake has no credential yet. If one address keeps more of them waiting than a process completes in 4 s,
its users are reset in proportion, and must try another router. So a load balancer must limit each client's new connections.

## What failed
- **Batches as long as the other work.** Each port took the other port's batch for other work, so both grew to their limit.
  In a storm of retries on many machines, routers spent most of their time in handshakes while their peers timed out. The
  ports now share the accounting, and a batch is limited in elapsed time.
- **Evicting only connections for which the server was waiting.** Pipelined requests, or requests for an unknown receipt,
  kept every connection waiting for the server: 16 and 7 of 20 other requests were reset. Now only an accepted stream protects one.
- **Accepting faster than reading.** A burst filled the table with unread connections, and the oldest of them, which were
  about to be read, were evicted. A full table then read all its new connections before it accepted another.
  But idle connections can fill it, and other addresses then waited in the kernel's backlog behind the flood. It now stops accepting only
  while half of its connections are unread.
- **A Python loop over a header's elements.** A head with 29,000 options in `Connection` took milliseconds before its sender was known, and
  a flood of those made another request fail.
