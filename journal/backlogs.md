# Late event loops must not feed themselves

## The problem
After a crash among nearly saturated routers, [streams stalled for up to 20 s](bugs/saturation-3-resumes-starve-after-crash.md). [Earlier work](returning-connections.md) had blamed the queue of handshakes.
At [the peak](time-budget.md), resumes got no header for 5 s at a successor with long passes, and a busy follower delayed an election to 2 s.

## Method
Three TLS routers had one core each at half speed, on a shared AMD EPYC virtual machine, and one was killed. *Density* 1 is the peak's 940 streams for each process. Hooks logged for every 0.5 s each survivor's queues, its longest pass,
its messages by type and its refusals, and a sampler gave its profile. The hooks cost CPU time, so runs with them give no stalls.

## What the trace showed
Passes took 0.2 to 0.7 s, so a round trip between the survivors took longer than every interval at which a request is repeated: 0.05 to 0.3 s.

| Feedback | Evidence |
|---|---|
| **Repetitions.** A lease joins its group only if the *last* renewal is answered, so beyond a round trip of 0.2 s none ever joined. Beyond 0.7 s, whole groups expired and searched. | About 3,500 queries and 4,400 subscriptions for 880 resumes. They went on for 2 s after the handshakes had ended. A link is read for 256 KiB in a pass, so commits waited behind them. |
| **Refusals.** A search timed out after 1.3 s, and its client needed another handshake. | 112 "cannot reach the stream's quorum" within 2 s at one healthy router |
| **A second takeover.** The follower reported the winner's own request for its vote as the sign of a cut link, so the successor passed the segment on. | In two of three runs with logs, 3.5 and 6.6 s after the crash |
| **The election** has seven messages, and each waited for a pass with up to 60 ms of handshakes for each port. Meanwhile every returning worker and client searched in vain. | Up to 1,300 job reports in the first 0.6 s |
| **A late pass asked the kernel about every reader.** | 4 to 5% of the CPU time |

## Decision
| Change | Rule |
|---|---|
| **The backlog** | Each frame carries its sender's recent timer lag. The sum of both ends' lags, up to 0.5 s, postpones every repetition. Twice that is added to a lease, a search, and the time after which a stream counts as idle. A resume then asks the ledger about a deletion, which needs no commit. Below a lag of 0.1 s nothing changes. Later fixes limited it to [the members that a query asked](bugs/backlogs-1-query-retries-wait-for-any-lag.md), and to [peers that still send](bugs/backlogs-2-stalls-delay-unavailable.md). |
| The election first | For up to a second after a failure, batches last 1 ms while a segment has no leader. The queues still get all idle time. |
| A leader's own vote request | It is no evidence of a cut link. |
| One `epoll_wait` | It lists the closed clients, and only their streams are checked. |
| The newest connection first | From a wait of 0.8 s on instead of 4 s, unless the queue holds resumes or a flood. Its share triples from 0.4 s on instead of 1 s. |

The common timeout factor was not used for the backlog, because it also delays elections.

| One run each | Density | Killed router's streams: stall p50 / p99, s | Others' p99, s | Late keepalives | Retries |
|---|---|---|---|---|---|
| Before | 0.87 | 7.3 / 17.3 | 1.56 | 261 | 10,950 |
| The backlog, the election and the `epoll_wait` | 0.87 | 2.5 / 4.9 | 0.76 | 0 | 3,373 |
| Before, with a faster ramp | 0.95 | 12.8 / 20.0 | 2.92 | 1,066 | 13,419 |
| The same three changes; it had the second takeover | 0.95 | 3.0 / 8.3 | 1.29 | 0 | 3,701 |

Those three were not timed one by one.

**Answers of four tokens,** at about twice the capacity for 15 s, one run each:

| | Accepted until 2 s after the overload | Refused | Retries | Requests still open |
|---|---|---|---|---|
| The oldest first | 7,962 | 1,486 | 19,686 | 4,037 |
| **The newest first, and the earlier share** | 7,887 | 5,362 | 7,900 | 286 |
| That, and 429 for all while a connection has waited for 0.6 s | 2,881 | 6,334 | 15,942 | 4,134 |

## The runs at the limits
They had the same three routers, with TLS unless noted. The crashes and the overload ran on the final code. The other rows ran before the fixes of the second takeover, of slow syncs and of floods at the startup.

| Case | Target | Result | |
|---|---|---|---|
| 40% of the clients leave for good, for 15 minutes, at density 1 and full speed | Under 0.1% refused, and bounded memory | None of 160,054 requests until 867 s was refused for overload; 580 had empty wallets. A process had 475 MB after 5 minutes, 500 after 10 and 502 to 514 after 15. The history was not checked. | Met |
| A crash at 79 and 82% of the CPU time | No violation; stall p99 at most 4 s | No violation. Stall p50 / p99 2.7 / 5.4 s, and 1.9 / 3.7 s. The successor led after 0.2 to 0.3 s. | **Missed** in one of two |
| 2 s without the workers' network, at 87% | The same | No violation. Stall p99 4.9 s. | **Missed** |
| A crash with 940 streams of different tools, without TLS | Stall p99 at most 3 s; no handoff | 1.1 s, and no handoff | Met |
| 3.6 times a load of 81%, for 15 s | Keepalives, a prompt 429, and all as before 15 s later | No violation, and a stall p99 of 0.45 s. 4,990 requests got 429, with 1,302 retries or hedges, and the first token took 4.4 s at p99. Four were refused from 10 to 20 s afterwards. | Met, with hedges |
| The same with answers of four tokens, at three times the capacity | | Most requests are reset. | **Missed** |
| A drain of 5,200 of 15,959 long streams, at full speed | It ends within its 30 s | 21.3 and 17.8 s. After the first, [the others did not recover](bugs/saturation-6-takeover-at-eight-times-the-peak.md). | Met |

A restart of all three routers at density 1 and full speed stalled streams for 3.7 s at p50 and 4.2 s at p99, without a violation. The peak itself was not run again.

## What failed
- **Twice the credit after a failure, in batches of up to 0.1 s.** With the two seeds of the crashes above, the stalls were 3.9 / 4.9 and 1.7 / 3.1 s, at 84 and 76% of the CPU time. That is within the noise, so it was not kept.
- **A tick that yields to the queue,** which the earlier entry proposed: ticks 0.2 s apart and batches of 8 ms, with expedited steps in between. The steps took the time instead. The successor's queue of clients got 5% of its CPU time, and
  582 connections were reset. Without the expedited steps, and with batches of up to 30 ms, the takeover took over 1 s and caused 1,900 job reports in 0.9 s. Ticks and tokens are only about a quarter of a survivor's work.
- **Refusing every new stream during any backlog,** as in the last table. A refusal needs a handshake, the request's authentication, and a lookup of its idempotency key. It costs over a third of a short answer,
  so the refusals alone kept the queue full, and at three times the capacity they need the whole CPU.
