# A slow ledger must not cause a collapse

## Clients
A client took each 503 to every other router without a delay, and paused for at most 1 s between two rounds. With 32 routers
that is about 40 TLS handshakes a second for each waiting request. A new request now follows two 503s at once, since one router's fault is
the usual cause, and then backs off exponentially. Failed connections cost a router nothing, and resumed streams are bounded in number,
so neither is delayed.
