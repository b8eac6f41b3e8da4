# One Python client under any event loop

## Problem

The clients' failover is written once, for asyncio. A blocking call runs it in a thread of the client, and an asynchronous call
in the caller's loop. Three assumptions in that were wrong:

| Assumption | Broken by | Result |
|---|---|---|
| A thread has its own running loop. | gevent and eventlet, whose threads are greenlets | The application's `asyncio.run` raised. |
| One client meets one loop. | An `asyncio.run` for each call, or a loop for each thread | The pool reused a connection of a closed loop. |
| A coroutine runs in asyncio. | Trio | Every call raised. |

## Greenlets

| Option | Result |
|---|---|
| A real OS thread | Not built. It would still use patched sockets, locks and executors, and eventlet's locks cannot wake another OS thread. A socket pair for each wait can, but triples a call's descriptors. |
| Clear the running loop while the selector waits | Not built. A greenlet also switches inside callbacks, for example when name resolution starts a thread. |
| A second, blocking implementation of the failover | Not built. It would duplicate hedging and the close reports. |
| **Swap the running loop at each switch of that greenlet** | Chosen. `greenlet.settrace` sees every switch, and any earlier trace function is still called. |

The hooks of asynchronous generators belong to the OS thread too, and are swapped with the loop. Callers now wait on a lock instead of a
`SimpleQueue`, since both libraries replace locks. The cost is one Python call for each switch in such a program, which was not measured.

## Several asyncio loops

Each loop gets its own connection pool, which must be closed inside that loop. A waiting task would notice the loop's end, but would hang
an application that waits for all its tasks. `asyncio.run` also closes unfinished asynchronous generators, so one of those closes the pool.
It also reports the streams that are still open, whose credits used to stay reserved for 5 minutes. That report causes a
`ResourceWarning`, because it starts generators during the shutdown. The pool of a loop that is closed by hand is dropped when the next loop calls.

## Trio

Its calls run in the blocking clients' thread, and wake the caller through Trio's token. Rewriting the failover for AnyIO would avoid that
switch of threads, but all its tasks would need an owning task group, and a transport has no scope that outlives a call.

## The SDK without our transport

With one `AsyncOpenAI` and an `asyncio.run` for each of 8 calls of 50 tokens, every second call raised "Event loop is closed", and the
wallet paid 350 credits for 200 received. Through the transport, all 8 succeeded and cost 400.

The fault is in the SDK's pool. A minimal HTTP server showed the same: 4 calls succeeded, and it served 8. The request is written before the
error, and the socket stays open, so its kernel acknowledges the whole answer. A router cannot tell that from a delivery.
Closing every connection of an asynchronous SDK would avoid it, at a TLS handshake for each request of all correct programs. The manual states it instead.
