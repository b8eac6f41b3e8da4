# A slow ledger must not cause a collapse

## Problem
At the peak, a checkpoint [slowed the ledger](scale-runs.md#the-ledger-falls-behind), and no stream was accepted again. Three loops fed
the overload. Pending requests made each process read wallets before it reserved. Clients hedged, and each hedge reserved and withdrew.
And every 503 went to all other routers.

The simulator's ledger had no limit. `tests/simulation/cluster/slow_ledger.py` now connects the real `LedgerClient` to a service that commits
one batch at a time, at a given cost. With 90% of the capacity that the load needs, the cluster accepted 3% of the requests,
although it already refused new ones while calls were older than 0.6 s (82dfdc2).

## Decision
**A window.** Each process limits its calls in flight, as TCP does, and sizes the limit from their latency by Little's law. Settlements and
withdrawals, admissions, and the API's reads each get a whole window, so none starves another and settlements keep pace with reservations.

**A queue before the window.** A request that finds no room waits in memory, without a slot or a record. Wallets take turns, and the newest
request goes first. Once the queue has lasted for 1 s, or 5 s if the ledger fell silent as in a failover, requests are refused after 0.8 s.
It replaced the refusal of 82dfdc2 and a limit on each wallet's key lookups.

**A slow ledger gets no extra calls.** Above 0.3 s of latency, a wallet is read only after it was refused. A repeat waits for up to 1.2 s,
so a hedge is closed before it reserves. Refusing hedges was the alternative, but the first router may really be dead.

**429 or 503.** A 429 says that the request has no stream, which for a repeat only the ledger knows. The first version said it to everyone, and would
have hidden billed streams. Our clients now number their attempts. A first or keyless one gets 429, and any other 503.

**Clients back off.** A client took each 503 to every other router without a delay, and paused for at most 1 s between two rounds. With 32 routers
that is about 40 TLS handshakes a second for each waiting request. A new request now follows two 503s at once, since one router's fault is
the usual cause, and then backs off exponentially. Failed connections cost a router nothing, and resumed streams are bounded in number,
so neither is delayed. A request that backs off sends no hedges: each of its retries waited for over 1.2 s, which made 8.7 attempts per request.

## Measurements
`python -m benchmarks.ledger_overload`: three processes with the peak's 42 requests/s each, from 10 to 30 s into the fault, one seed. Each cell has
the accepted requests/s and the attempts per request. The clients hedge, take 429 as final, and already back off in the first row.

| Design | Capacity 90% (at most 113/s) | Capacity 50% (63/s) | Commits of 0.5 s (126/s) |
|---|---|---|---|
| 82dfdc2 | 4; 11 | 4; 12 | 101; 6.5 |
| Window and queue, with a latency target of 0.5 s above 32 calls | 97; 1.1 | 53; 1.4 | 58; 1.1 |
| And repeats wait | 101; 1.1 | 61; 1.5 | 65; 1.2 |
| And they wait longer, the oldest batch of a commit sets the latency, and withdrawals go with settlements | 107; 1.0 | 63; 1.5 | 88; 1.2 |
| One target of 1.5 s | 112; 1.7 | 61; 1.5 | 130; 1.0 |
| **And refusals after 0.8 instead of 0.2 s** | 112; 1.8 | 61; 1.5 | 130; 1.0 |

- **The trade-off is the latency target.** A low one avoids hedges in a mild overload, but throttles a ledger that has throughput to spare. We chose throughput.
  Telling the two apart by the least latency, as delay-based TCP does, was rejected on paper: with 96 senders the queue never drains, so that estimate would creep up.
- **The shorter wait was unfair.** The window opens about every 0.75 s, and a flooding wallet then had the only waiting requests: others got 9 of 23.
- **A sudden tenfold slowdown** accepts almost nothing for about 10 s, until the calls already in flight are done.
- **A ledger whose every answer takes over 1.5 s** was throttled to a few calls per process, until [known-16](bugs/known-16-constant-latency-is-throttled.md).

On real processes, with 50 requests/s and a proxy that passes 40 operations/s, 48% of the operations belonged to an answer before, and 85% after.

## A third of the window for the other wallets
While one wallet overloaded the ledger, six seeds accepted 69 to 100% of the other wallets' requests in time, and the test requires 70%. They were first in the queue, but that
wallet had filled the window, which then shrank and stayed full for over 1.5 s. A wallet with most of the waiting requests now leaves a third of the window
free. Eight seeds then accept 81 to 100%.
