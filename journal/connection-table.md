# The connection table

## Problem
With TLS, a process of 0.2.0 saturated near 34,000 tokens/s. The peak with one router down needs 40,000. `perf`, joined with
timestamps of code sections, gave this budget in µs per token at 32,000 tokens/s:

| Writes to clients | Reads from workers | The other three stages | Requests | Ticks | Pings, event loop | Sum |
|---|---|---|---|---|---|---|
| 7.0 | 4.9 | 1.2 | 7.1 | 3.8 | 1.3 | 25.3 |

Every read and write crossed a transport, a protocol and several Python objects, all of them cold. On these virtual
machines a dependent load beyond 2 MiB takes 200 to 390 ns. The code also had two WebSocket paths, one only for plaintext,
and moved readers between uvloop and private epoll sets through those libraries' internals. And a socket call ran inside
the core: `shutdown` on a reset connection raised `ENOTCONN` there, which stopped the process.

## Options
A prototype patched 0.2.0 at run time. The three routers of a run ran different variants, in rotation, over three or four
runs. Standard errors were 2 to 3 points.

| Option | Router CPU per token | Verdict |
|---|---|---|
| **Compiled loops with `SSL_read` and `SSL_write`**, OpenSSL 3.0 | -9% | Chosen |
| The same on Python 3.14 and OpenSSL 3.6 | -17% | The recommended runtime |
| The same on AWS-LC or BoringSSL | -18% | One more library to ship, for no more than OpenSSL 3.6 |
| Our own record layer on libcrypto or libsodium | -18%, -20% | We would own nonces, key updates and alerts. |
| The loops in a thread on another core | -6% instead of -18% | |
| Kernel TLS | Not measured | The kernels here lack it. |

## Design
- **A row is named by a handle with a serial number,** also in epoll's events and in the readers' rows. A message for a
  closed connection matches no row, whoever has its descriptor now.
- **All sessions of a port share two memory BIOs,** which stay in the cache. OpenSSL on the socket itself had
  [cost more](http-server.md#tried-and-rejected). Each wrapper in `foreign_calls.py` leaves both empty, also after an error.
- **The table has its own `SSL_CTX`.** The prototype read the pointer out of Python's `SSLContext`, whose layout is private.
- **Every write is queued until the pass ends.** The last tokens, the end marker and `close_notify` can then share one
  `send`. The price is that a reader learns of a full buffer only after the pass.
- **Accepts and closes stay in Python.** They are under 1% of a profile, and a socket object that owns its descriptor is
  safer than a number.
- **A second epoll set is always awake.** It has each worker's close, the input of urgent connections, and blocked writes.
  Everything else waits for the tick.

## Result
Commit 621e758 against its parent: `evening-peak` at scale 0.045, which is 35,000 tokens/s on each of three pinned routers,
on Python 3.11 and OpenSSL 3.0, with a 30 ms tick and a 50 ms hold. Three alternating runs on a 32-core AMD EPYC virtual
machine, with the three rows at once on separate cores. No run had a violation. `*` marks invalid runs on a contended host.

| | Server µs per token, before | After | Added latency p99, ms, before | After | Largest router, MB |
|---|---|---|---|---|---|
| TLS | 23.2\*, 26.1, 24.1 | **19.0, 17.5, 17.6** | 675\*, 220, 119 | 100, 90, 90 | 266 to 196 |
| TLS, Chat Completions | 23.1\*, 26.3, 24.2 | 20.2, 17.8, 18.0 | 669\*, 207, 118 | 100, 90, 90 | 274 to 201 |
| Plaintext | 18.4\*, 19.6, 17.9 | 16.4, 14.6, 14.6 | 413\*, 124, 100 | 92, 87, 87 | 183 to 172 |

Before, the TLS runs refused 0 to 7% of the requests, and after, none. The gain of 27% is three times the prototype's.
Which differences account for that was not isolated, beyond the figures below.

## Each change by itself
**A write.** 110 bytes to each of 1,000 loopback connections, after a sleep and a pass over 16 MB. Medians of 40 sweeps in
rotation on a busy host, so differences under 0.5 µs in a sum are noise.

| µs per write | OpenSSL 3.0: encrypt | With `send` | OpenSSL 3.6: encrypt | With `send` |
|---|---|---|---|---|
| Encrypt and send one connection at a time | | 14.0 | | 12.0 |
| **Encrypt all, then send all** | 3.3 | 12.6 | 2.5 | 12.1 |
| Not kept: prefetch 2 KiB of the next session | 3.1 | 12.4 | 2.4 | 11.1 |
| Not kept: OpenSSL keeps its buffers | 3.5 | 12.6 | 2.4 | 11.2 |
| Not kept: CUBIC instead of BBR | 3.3 | 12.3 | 2.4 | 11.5 |
| Not kept: in the order of the descriptors | 3.4 | 12.7 | 2.5 | 11.6 |

The kernel's `send`, with loopback delivery, is about 9 µs in every variant. **So only fewer writes can gain much more.**

**A handshake,** on the server's side with a P-256 certificate and warm caches, in µs:

| | AES-256 with SHA-384 | **AES-128 with SHA-256** | X25519MLKEM768 | P-256 | P-384 | P-521 | ffdhe8192 |
|---|---|---|---|---|---|---|---|
| OpenSSL 3.0 | 231 | 208 | | 272 | 2,300 | 900 | 149,000 |
| OpenSSL 3.6 | 341 | 305 | 417 | 358 | 3,400 | 7,400 | 26,000 |

The first two columns use X25519. The client selects the group, so with OpenSSL's default list one ClientHello could take
0.15 s of a router. The last two groups are no longer offered. Session tickets were already off. Not building the
certificate chain gained nothing measurable.

**One run for each stream and tick** (a10153a). Without a hold at the worker, every token was a run of its own: a record
in the journal and a write. The prototype merged a connection's writes. Merging a job's items in the ingress instead also
saves the work of every later stage, and 24 bytes in the journal for each merged item. Its gain depends on the tick: the
prototype had 0.33 writes per token at 70 ms without a hold, instead of 1. It was not timed alone.

**Reports as arrays.** The first version split the loop's output into a list of objects, which the ingress joined again.
That was about 1% of a profile.

**A second poll of the client port,** a quarter of a tick after the first and without accepts. The request of a nearby TLS
client then waits for one tick instead of two. In one simultaneous pair of runs on a busy host, both invalid, with a 60 ms
tick, the median time to the first token fell from 1.33 to 1.28 s, at 24.3 and 24.1 µs per token. A client with a round
trip of over 15 ms gains nothing. Reading each request at once had [cost](http-server.md#reading-in-batches) about 0.35 ms.

**Smaller buffers for TLS links.** aiofastnet reserves 16 records in each direction, which huge pages make resident. The 190
link ends of a process among 96 took 104 MB, and with two records 18 MB. A frame of 40 KB takes 65 to 73 µs for both ends,
instead of 51 to 54.

## What remains
Samples of CPU time by Python frame at 35,000 tokens/s, with TLS, on a busy host:

| Encrypt and send | Receive and decrypt, with handshakes | Peers' frames | Request handlers | Storage completions | The rest |
|---|---|---|---|---|---|
| 39% | 18% | 15% | 5% | 4% | 19% |

`strace` at 15,000 tokens/s counted these calls per 1,000 tokens: `sendto` 426, `recvfrom` 222, `epoll_pwait` 13,
`epoll_wait` 7, `getsockopt` 9, and the thread's CPU clock 19. `epoll_ctl` fell from 16 to 1.6, which is one for each
connection, and `ioctl` from 6 to none.

The links between nodes still use aiofastnet, so the two repairs in `network/event_loop.py` remain.
