# Reading the code against what it relies on

## Problem
Tests confirm what their author believed about a library. So each belief was compared with the library's source, and
each suspected mismatch was tried on a local cluster. Times are single runs on a shared 32-core virtual machine.

## Mismatches, all fixed
| Source | The code assumed | What is true | Fix |
|---|---|---|---|
| aiofastnet 1.2, `ssl_transport.pyx` | A failed `data_received` is reported with its protocol. | Under TLS the transport reports itself. A broken invariant in a peer frame stopped a plaintext router, but a TLS router logged it and **went on with half-updated state**. | `Link` reports its handler's exceptions itself. |
| aiohttp 3.14, `web_protocol.py`, `streams.py` | A refused request costs nothing more. | The rest of its body is parsed for 2 s, with several Python calls for each chunk. | Unread chunks are discarded unparsed; at most 2,048 chunks; the parser pauses at 256 unread ones. |
| aiohttp's header limits | A request head is small. | 128 names and values of 8 KiB each are kept until the head ends. | An incomplete head is reset above 64 KiB. |
| msgspec 0.23, JSON | The size limit bounds a body's cost. | 2 MB of nested arrays take 0.2 s, and all bodies that arrive together are decoded in one iteration of the event loop. | `api/decode_limiter.py` |
| msgspec's errors | Bad input raises `DecodeError`. | Invalid UTF-8 raises `UnicodeDecodeError`, which would have ended the reloading of secrets. | Catch `ValueError`. |
| WHATWG server-sent events, 9.2.6 | `EventSource` keeps its last id. | The id buffer starts empty on each connection, and every blank line copies it. A keepalive erases the cursor, so the next connection repeats the answer. Browsers deviate and keep the id; this one follows from the text and was not seen in a client. | Each response first repeats the cursor. |
| llama-server | Another worker may take a prompt that one refuses. | All workers of a pool share the context size, vocabulary and template. The user waited 10.2 s for `no_replacement`, and each refusal suspended a worker for 0.2 s. | The worker ends the stream as `invalid_prompt`: 0.02-0.04 s with a real server, for each of the three causes. |
| Python's `tempfile`, `statvfs`, locale | They do not fail or vary. | A failed write left its temporary file, an `OSError` skipped the rest of a timer tick, and the TOML file was read in the locale's encoding. | Clean up, report no free space, use UTF-8. |

The longest wait of an unrelated request, while 20 connections sent each input to one process:

| Input | Needs a key | Before | After |
|---|---|---|---|
| Chunks of one byte | No | 2.80 s | 0.02 s |
| The same, with a key | Yes | 2.53 s | 0.08 s |
| 2 MB of nested arrays in `tools` | Yes | 3.85 s | 0.26 s |
| 2 MB of `logit_bias` | Yes | 1.52 s | 0.15 s |
| 2 MB of empty messages | Yes | 1.32 s | 0.34 s |
| 2 MB of token ids | Yes | 0.45 s | 0.04 s |
| Incomplete heads of 1 MB, on 200 connections | No | 340 MB of memory | No growth |

### Options that were rejected
| Option | Why not |
|---|---|
| Refuse chunked bodies | Streaming HTTP clients and some proxies send them. |
| Cheaper types for `tools` and `logit_bias` | `messages` would remain, and so would the next field. |
| One large body per iteration of the event loop | A loaded process runs few iterations, so ordinary long prompts would queue. A budget of CPU time delays nothing until it is spent. |
| Count refusals at the leader, then interrupt | It needs three workers, and a second rule for when an interruption is allowed. A worker can already end an answer at any offset, so a finish reason gives it no new power. |
| Leave `/metrics` open and block it in the load balancer | A router can be deployed without one. The admin token alone would let a scraper drain routers, so there is a derived token. |

## Assumptions that hold
| Source | Checked |
|---|---|
| PostgreSQL, `xact.c`, `syncrep.c`, `receivelog.c` (not the exact release) | A commit waits for standbys only if it has a transaction id and wrote WAL. A cancelled wait succeeds with a warning. `pg_basebackup --no-slot` reports no flush position, so it acknowledges nothing. |
| etcd, transaction comparisons (not the exact release) | An absent key compares as revision 0. |
| Patroni 4.1.6, `ha.py`, `postgresql/{sync,config}.py` | A standby leaves the sync key, by compare-and-swap, before it leaves `synchronous_standby_names`, and enters only after catching up. Strict mode sets `*` for a promoted node, while the key names no standby. A failover key without a candidate still restricts the race to the sync key. |
| asyncpg 0.32, `connection.py` | A warning's listener is scheduled before the statement returns, so a cancelled wait for the standbys is seen. |
| picows 2.3.1, `picows.pyx`; RFC 6455 | It refuses unmasked frames, unknown opcodes, fragmented or long control frames, and oversized frames and upgrade requests. It leaves reassembly to the endpoint, which limits it. |
| aiofastnet, `transport.pyx` | A write to a lost connection never raises, and `connection_lost` is never called from inside a write. |
| msgspec, MessagePack | A declared length of 2^32-1 allocates nothing, a million levels of nesting raise `RecursionError`, and NaN fails a bound. |
| Linux, `linux/tcp.h` | The three fields that are read from `struct tcp_info` are at offsets 2, 3 and 56. |
| SQLite 3.40, by trial | Setting `user_version` to its current value writes a WAL frame, which the sync at start relies on. |
| OpenAI SDKs 3.79 (Python) and 6.49 (JavaScript) | Both send `X-Stainless-Retry-Count` and obey `X-Should-Retry`. Every Responses event, for all seven end reasons, and the chat completion object validate against the Python SDK's types. |

Not compared with a source: `O_DSYNC` writes into `fallocate`d files, rewriting after a failed write, and the durability
of SQLite's `synchronous = FULL`. The review found nothing there, and relies on their commonly documented behaviour.

## Trials that found nothing
| Trial | Result |
|---|---|
| Full ext4 file systems under one router, then under all three | With one full, streams continued, also across its restart. With all full, streams paused and requests got 503. They continued 0.9 s after space returned, with exact charges. See `test_full_disk.py`. |
| TLS to three ledger nodes, with another authority for the public ports | Streams are billed across a failover, and each port presents its own certificate. See `test_tls.py`. |
| 2,600 connections with mutated WebSocket, HTTP, link and TLS input | No process stopped, and a stream on the same cluster kept its worker. The only finding was a 500 for an `Expect` header that is not UTF-8, now 417. |
| 196 variants of request bodies and TOML files, as people and editors write them | Apart from the locale, each is read correctly or refused with its cause. |

## Remaining limits
- Nothing limits the rate of requests or connections from one address. That is the load balancer's job.
- The queue of large bodies is shared, so one wallet can delay other wallets' long prompts, but not their streams.
- A worker's frame of 1 MiB takes 20 ms to decode, and each new connection gets a new allowance of 8 MiB.
- If a worker journals token ids outside the vocabulary and leaves, every replacement refuses the prefix, and the
  stream is interrupted after 10 s.
- The worker endpoint ignores a frame's reserved bits and closes with code 1000 after its own `Rejected`, where
  RFC 6455 asks for 1002.
