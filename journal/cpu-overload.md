# Retries at saturated routers

## Problem

With twice the demand that their CPUs can serve, and clients that retry, routers delivered [a third of their capacity](bugs/overload-2-retries-collapse-saturated-routers.md).
We had guessed that the handshakes of retries used the CPU. A profile showed the opposite: **handshakes got only a tenth of it.** In one run, 18,320 attempts were reset after 4 s in the read queue,
1,093 reached their clients' timeout, and 780 were served. Hardly any got a 429, so no client gave up.

1. The queue's fifth of the CPU cannot even refuse twice the capacity. The waiting clients accumulate, and each of their attempts costs an accept and a reset.
2. The queue served its oldest connections, which had about 0.5 s left. More than half of that work was lost.
3. A process with half of a core measured a utilization of 0.5 at most, so it never used long ticks, and refused streams only once its timers were 80 ms late.
4. Behind one address, as behind a load balancer, the users' handshakes counted as a flood, and so not as load.

## Decision

| Cause | Change |
|---|---|
| 1 | While a connection has waited for 1 s, batches are up to three times as long, in proportion to the share of the queue's work that was for credentials within their share. A flood without credentials keeps its fifth, and one wallet gets about 0.27. |
| 2 | While connections expire, the newest are served first. Otherwise the oldest are, which [suits a restart](reconnect-storms.md#handshakes). |
| 3 | Utilization is relative to the CPU time that the process could have had: its own plus the idle time. |
| 4 | A handshake is charged to the credential that follows it. All other anonymous work is left out of the utilization. |

## Options

Three routers on cores at half speed, with `evening-peak --tls --scale 0.08 --server-cpus A-C --slow-cpus A-C`, which offers 190,000 tokens/s. One run each on a busy machine, with prototypes.

| | Tokens/s from 20 to 40 s | Retries by 40 s |
|---|---|---|
| Before | 47,000 to 63,000, falling | 25,659 |
| 2 to 4, and a backlog lowers the stream limit | 38,000 to 49,000 | 0 |
| 2 to 4 | 91,000 to 99,000 | 13,191 |
| **All four** | **117,000 to 161,000** | **0** |

**Refusing earlier lost.** A process with 70 streams used nearly as much CPU as one with 380, because batching improves with the load. So a lower limit freed little for the queue, and then grew by only 4% a second.
The lag of the timers remains the only signal for refusals. Changes 2 to 4 were not timed one by one.
