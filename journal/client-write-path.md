# The write path to clients

## Problem
A router process makes 13,000 to 37,000 token writes a second at the peak, so each microsecond there is 1 to 4% of a
core. The rest of the API (routing, parsing, limits, errors) runs 62 times a second and should come from a library.

## Options
Earlier prototype measurements: total µs per token of a relay at one token per frame, three runs each.

| Option | µs per token | µs per request |
|---|---|---|
| A hand-written protocol on httptools | 26.2-30.1 | 133-167 |
| **aiohttp, writing to the transport from the commit callback** | 28.6-30.2 | 280-347 |
| aiohttp `StreamResponse`, a task per stream | 36.5-38.1 | 270-347 |
| uvicorn and Starlette | 38.7-42.7 | 403-520 |

The hand-written server would save about 150 µs per request, or 0.25 µs per token of a 600-token answer. That does not
pay for owning HTTP parsing, pipelining and keep-alive. [A later measurement](http-server.md) reversed this choice.

## Design
The handler validates, opens a reader and sleeps on one future. The sink writes everything, including the response
head: `StreamResponse.prepare` is a coroutine, so tokens that follow `start` in the same callback would have to be
queued until the task ran. aiohttp then gets a response object that writes nothing. The sink frames chunks itself, and
omits them for HTTP/1.0.

Flow control needs no task either. A subclass of aiohttp's protocol forwards `pause_writing`, `resume_writing` and
disconnects to the sink. The transport buffer and `TCP_NOTSENT_LOWAT` are 16 KiB each; without the latter, the kernel
would queue up to its whole send buffer for a stalled client first.

An unfinished response ends with a TCP reset, because for HTTP/1.0 an orderly close is the end of the body.

## Measurements
The real server with a stub gateway, on uvloop and aiofastnet over loopback; 1,000 connections, runs of two tokens,
three passes of 40,000 calls. AMD EPYC virtual machine with a load average of 28 on 32 cores, so the figures are high.

| Encoding | µs per `send_tokens` | Without the write |
|---|---|---|
| Native | 12.4-14.1 | 1.1-1.4 |
| Chat Completions | 12.6-15.9 | 1.7-1.9 |
| Responses (one event per token) | 14.6-16.3 | 3.7-4.2 |

Nine tenths of the native cost is the write, so only fewer writes can reduce it. A request (new connection, 1,000 token
ids, idempotency key, no tokens) costs 278-304 µs over three runs of 4,000, or 0.5 µs per token of a 600-token answer.
Its profile is flat; JSON decoding is the largest item, at about 32 µs.

## Found by reading the libraries
- aiohttp's `RequestHandler.close()` cancels an idle connection's task but leaves its socket open, and ignores the rest
  of a body in transit. Used for a drain, it would leave clients waiting on connections that never answer.
- After end of input a transport reports the loss only once its buffer is flushed, so the sink listens to
  `eof_received` too.
- JSON need not escape U+0085, U+2028 and U+2029, and server-sent events do not split lines there, but `str.splitlines`
  does. They are escaped anyway; ASCII events pay only for `bytes.isascii`.

## `EventSource` and the end of a stream
`EventSource` reconnects after every 200 and stops at 204. Answering 204 when the cursor is at the last token is wrong:
the connection may have broken between that token and the end marker, and the client would never learn whether the
answer was done or interrupted. So for resume tokens the marker has the id `end`, and only that id gets 204.
