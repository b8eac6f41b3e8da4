# The life of a client connection

## Problem
A request spent about 0.9 ms between `accept` and `close` outside its handler, and TLS added 5 to 8 µs to each token.
[The first design](client-write-path.md) had put a server of our own at 150 µs less than aiohttp, from a loop on warm
caches, and so kept aiohttp. Its event sinks then needed aiohttp's private fields, which pinned its version for every
user of the client, and its import was 0.2 to 0.3 s of each router's restart.

## Method
`evening-peak` on 8-core AMD EPYC virtual machines, with three pinned one-process routers at 27,000 to 30,000 tokens/s
each, and a new connection for every request. 1 µs per token is 0.58 ms per request. TLS is 1.3 on OpenSSL 3.0, with
X25519 and a P-256 certificate, on every link.

The speed of a host changed by up to a half between runs. So the three routers of a run ran different variants, which
rotated over three runs, and only figures of one run are compared. Timers around every callback of the event loop gave
the times per request; they add a few µs to each callback.

## Changes
| Change | Per request, µs | Router's µs per token, in each run |
|---|---|---|
| One protocol on httptools instead of aiohttp's server | 920 to 650 (one run) | +0.1, -0.3, -0.9, -0.6 |
| The client port is read every 60 ms; before, only plaintext accepts waited, for 20 ms | 850-910 to 600-650 | -0.9, -0.3, -0.7 |
| The same with TLS, where nothing waited before | 2,090-2,220 to 1,350-1,540 | -1.5, -2.5, -1.9 |
| No session tickets | A cold handshake alone: 864 to 724 | With the next row: +0.3, +0.2, -0.9 |
| TLS buffers of one record instead of 16 | | 13 to 22 MB less |
| Huge pages with TLS, which the small buffers make affordable | | -1.2, -0.2, +0.1, -1.0, -1.8, +0.5; 4 to 10 MB more |

### The server
A connection serves one request at a time, and leaves later input unparsed. That replaces aiohttp's queue of requests,
its stream reader and one of its two tasks. The other task ends once the handler has attached a sink, so an open stream
holds no coroutine, and young collections fell from 81 to 56 µs per request.

httptools can neither pause llhttp nor tell where a message ends. So llhttp gets only the bytes up to the head's empty
line, and a body with a length is cut by counting. That also keeps the body of a request that offers an upgrade, as
Java's client does in plaintext; httptools would skip it. A chunked body gets a parser of its own.

Three behaviours changed. `100 Continue` is sent only once a handler wants the body, so a refused client uploads
nothing. A 413 for a body's size closes the connection. A request that is pipelined behind a chunked body is not
answered: the response says `Connection: close`, and HTTP has the client repeat it.

### Reading in batches
The same code is up to twice as fast for the second request as for the first, which finds the caches filled by a tick's
tokens. A handshake takes 724 µs cold and 390 warm. At the peak's 62 requests a second, 57% of the requests are the
first of their batch with 20 ms, and 26% with 60 ms. 20 ms gained little: +0.2, -0.5 and +0.2 µs per token with TLS.

So the listener and all client sockets share a private epoll instance. Batching only the accepts would not do for TLS,
whose request follows a round trip later, nor for clients that reuse their connections.

The price is time to first token: with 60 ms, about 80 ms for a new TLS connection, which waits twice. A cancellation or
a disconnect is seen later too. A process with fewer than 256 client connections would rarely have two requests in a
batch, so it waits for nothing. With 60 ms, a backlog of 12 connections made the process read in every tick for a second,
for the clients of a failed router.

One of five TLS routers was killed in `router-losses` at scale 0.03. Three seeds, alternating, all valid and without a
violation:

| Interval, s | Its streams' stall p50, s | p99, s | First token p50, s | Server µs per token |
|---|---|---|---|---|
| 0 | 0.61, 0.57, 0.58 | 1.22, 1.11, 1.24 | 1.08, 1.09, 1.14 | 36.8, 35.8, 36.4 |
| 0.06 | 0.64, 0.62, 0.64 | 1.21, 1.11, 1.26 | 1.16, 1.16, 1.21 | 32.3, 35.3, 33.5 |

**The interval became the tick.** Once a tick was 30 ms, reading in every tick gained as much as 60 ms did. With TLS at
the peak's 37,500 tokens/s per process, rotated within five runs on two machines, with the timers:

| Reads | Router's µs per token | A connection, µs per request |
|---|---|---|
| At once | 23.0, 23.6, 24.0, 24.1, 23.7 | 1,720-1,830 |
| **Every 30 ms** | 20.3, 23.2, 23.1, 23.2, 23.0 | 1,310-1,580 |
| Every 60 ms | 20.5, 23.3, 23.5, 23.5, 22.7 | 1,220-1,500 |

So the interval, its setting and the rule for bursts are gone; commit 99ecdd7 has them. The gain is smaller than at
27,000 tokens/s, probably because a nearly saturated loop batches by itself. Whole runs on two machines, one of each, did
not resolve it: 22.5 and 23.0 µs with 60 ms against 23.0 and 22.9, with added latency of 122 and 131 ms at p99 against 120
and 114. Starting a batch 13 ms before the tick instead of 5 did not lower that: 129 and 158 ms.

## What TLS costs
Reads every 60 ms, a tick of 20 ms, and the peak's 37,600 tokens/s per process; three alternating runs on one machine, with the
timers.

| | Plaintext | TLS |
|---|---|---|
| Server µs per token | 18.4, 19.7, 18.2 | 23.3, 23.8, 23.5 |
| Added latency p99, ms | 90, 96, 90 | 109, 144, 125 |
| A connection from `accept` to `close`, without the prompt and admission; µs per request | 510-610 | 1,310-1,450, of which 560-610 in the handshake's two reads |
| Rendering and writing tokens, µs per request | 2,360-2,960 | 3,420-4,020 |
| Reading workers, µs per request | 1,500-1,800 | 2,200-2,510 |

TLS adds 4.1 to 5.2 µs per token. By the timers 1.4 of that is the new connection, which leaves **2.7 to 3.8 µs without
handshakes**. That figure is a difference: the load generator cannot reuse connections. A TLS router was 84 to 88% busy,
and missed the latency limit.

## Tried and rejected
| Attempt | Result |
|---|---|
| `os.write` on descriptors from a table column, so that a write touches no Python object of its connection | 5% of the time in writes, or 0.2 µs per token, and only in plaintext. It needs its own handling of short writes, without which the experiment lost slow readers' tokens. |
| AES-128-GCM with SHA-256 first | 38 µs less for a warm handshake, nothing for a cold one, and -0.2, +0.9, +0.8 µs per token. Python cannot set it without `ctypes`. |
| OpenSSL on the socket itself, without memory buffers | 33 MB less, but +0.1, +0.6, +0.7 µs per token |
| No automatic certificate chain | Within 10 µs per handshake |
| No fast bins in `malloc`, which OpenSSL's 16 KiB buffer for each record consolidates | Nothing |
| A record layer of our own, or kernel TLS | Not tried: the first is cryptography to own, and the kernels here lack the second |

## Wrong guesses
- **That aiohttp was the cost.** It was 270 of 920 µs. The rest is a dozen small steps on cold caches, so running them
  for several requests in a row gained as much as the rewrite, and more with TLS.
- **That encryption is what TLS costs per token.** The profile shows no cipher among the top functions, but the first
  access to each of a connection's objects: `EVP_CIPHER_CTX_get_iv_length`, `BIO_ctrl`, the transport's `write`.
