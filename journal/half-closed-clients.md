# Half-closed clients

## Problem
A client that shut down its sending side after the request, as `nc -N` and some proxies do, usually got no response: the
server took every FIN for a disconnect. RFC 9112, section 9.6, says that it does not mean one. But a FIN is also how nearly
every real disconnect arrives, and billing must pause at those. The two packets are identical.

## Options
| Option | Verdict |
|---|---|
| Ignore the FIN, and wait for a write to fail | A non-streaming request writes nothing until its answer is complete and charged. |
| Treat only a FIN soon after the request as a half-close | A request that waited in the socket of a paused router has its client's real close right behind it. |
| Probe with a 1xx response | HTTP/1.0 forbids it, and the simple clients that half-close read the first status line as the answer. |
| **Probe with the response's own bytes** | Chosen. |

A closed socket answers any data with a reset, and a half-closed one accepts it. A started stream is probed with its
keepalive comment. Before that, every response begins with `HTTP/1.`, so the server sends six of those bytes early, one for
each probe: at once, and five more times over 6 s, because a TCP proxy passes a reset on only after further writes.

If the FIN is already there when a body has been read, the handler waits for 0.5 s. The request of a client that left long
ago therefore opens no stream. For that, a socket whose poll shows a FIN is read twice in one turn.

**The price:** a close is detected one round trip later. A client that half-closes, and then closes after the last probe,
is noticed only by TCP's keepalives or by the next write.

## A wrong guess
The first version treated a TLS `close_notify` within 0.5 s of the request as a half-close too. An existing test then hung:
aiofastnet closes by sending that alert, and discards its input until the server's alert arrives. No probe is ever reset, so
it would have paid for an answer that it never saw.

## `close_notify` without a FIN
In TLS 1.3 that alert closes only one direction, and no probe tells a client that reads from one that discards. Only what precedes it can.

| A request that can be billed is served | Verdict |
|---|---|
| Only with a FIN within 30 ms of the alert | The second version. A client that sent the alert alone got no response at all. |
| Also if the alert directly follows the request | A pooled client that cancels at once, as the loser of a hedged request does, would be charged. |
| **Also if it follows within 0.1 s, before the response, and the request has `Connection: close` or HTTP/1.0** | Chosen. Any other request that has not started gets a 400 which says so. |

A paused router reads a request and the alert of its timeout together. So the delay is measured from the last poll that did not find the
request to the kernel's time of the last data, and a stalled router refuses in doubt.

**The price:** a client that sends such a request, closes within 0.1 s and then discards its input is charged until it closes its socket.
