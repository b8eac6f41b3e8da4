# connectors-8: a worker never connected if the first address of the routers' name was paused

Found as connectors-8 by the independent tester of the clients (a model).

## How it showed

No connection in 45 s, with two healthy routers behind the same name.

## Cause

The fix of edge-3 races only the TCP handshake, which the kernel of a paused router completes, and every dial began at
the first address.

## Fix

Each dial of a host and port begins at the next address. Links between nodes share the rule.

## Failed attempts and rejected options

Racing the whole WebSocket handshake would need a second copy of the worker's dialing rules.

## Test

`test_next_dial_starts_at_the_next_address` in `tests/unit/network/test_dialing.py`.

## Cost

A redial may use IPv4 although the resolver prefers IPv6, and waits 0.25 s if it begins at an address that drops
packets.
