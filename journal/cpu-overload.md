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

## The result

The same set-up at scale 0.11, which offers 260,000 tokens/s, with the load pinned to three other cores. 5690c74b and the new code ran alternately with seeds 7201 to 7203, and were stopped after 45 s, unchecked.
The new side has the release's other savings too. The machine's load average rose from 23 to 53 during the series, so only the pairs are comparable.

| | Before | After |
|---|---|---|
| Tokens/s from 20 to 25 s | 59,900; 55,800; 43,200 | 81,200; 67,700; 75,400 |
| **From 40 to 45 s** | **31,700; 33,600; 29,200** | **82,000; 60,700; 60,000** |
| Retries | 51,014; 53,055; 58,036 | 718; 12,362; 9,467 |
| Refusals | 278; 38; 16 | 11,847; 9,686; 10,633 |
| Requests open at the end | 15,430; 16,050; 16,770 | 2,327; 5,072; 4,906 |

That demand is three to four times what was delivered, and in two runs the queue still overflowed. Clients that retry for ever then still accumulate, only more slowly. [The bug's own command](#the-bugs-command-again) ran later.
Unit tests on a simulated CPU clock cover each of the four changes. No test closes the loop with retrying clients.

## Newest first harmed users during a flood
The queue also reversed its order when an anonymous flood from the users' address made items expire. The flood's new connections then overtook each user's. In `floods.many_headers` the slowest
request took 3.0 to 4.8 s in six runs, against 2.8 to 3.1 s without the reversal, and the scenario failed once. The order is now reversed only if users cause at least a tenth of the queue's work.

## The bug's command again
It offers three processes about 400,000 tokens/s. It ran at 676d3cc4, after that last change, with eight load processes on a quiet 32-core AMD EPYC virtual machine, beside four other clusters. All three runs were valid and had no violation.

| Seed | Tokens/s from 20 to 45 s | From 35 to 40 s | Refused | Retries until 45 s | First token p99, s |
|---|---|---|---|---|---|
| 7102 | 260,000 | 256,000 | 39% | 3 | 3.9 |
| 7103 | 256,000 | 248,000 | 32% | 12 | 3.2 |
| 7104 | 283,000 | 256,000 | 28% | 5 | 3.5 |

So the throughput holds, and the excess gets 429. f04e40aa ran alternately with it, and delivered 261,000, 243,000 and 323,000 tokens/s.
