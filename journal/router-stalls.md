# Stalls under a router fault

## Problem
A killed router cost its streams under a second, because its sockets close. Every silent fault cost far more: 5.5 s for a
pause, 3 s for a partition, and 11 to 13 s when two of five routers were cut off and clients reached both sides. The
election takes about 0.6 s in all of them. The rest was timers in series:

| Who waited | For | Until |
|---|---|---|
| The client of a paused router | Its idle timeout | 3 s in our clients, 5 s in the workloads |
| The worker of a paused router | `ROUTER_TIMEOUT_SECONDS` | 1.5 s |
| The reader on a cut-off router | The leader's step-down, then a search that must outlast an election | 1.0 + 1.3 s |
| The worker on a cut-off router | The same, with a shorter search | 1.0 + 0.8 s |
| A client that was sent away | A random router, which may be on the wrong side too | 1.3 s and a backoff, each time |

## Decisions
**Clients hedge after 1.2 s.** Routers promise a byte every second and send one every half second. A shorter idle timeout
would be as quick, but it drops a working connection whenever the client's own network hiccups. With a hedge, a false alarm
costs one request.

**New requests are hedged too.** At first they were not, because a slow acceptance means overload and a second request
holds a second slot. But a request to a router without power then waits out its 6 s timeout. In a run that lost a zone of
three routers out of nine, first tokens had a p99 of 8.8 s. The key makes both requests one stream, and the second slot is
held only until the ledger says so. Two rules protect an overloaded cluster: the budget below, and that a hedge's 4xx never
wins and ends the hedging. It may be refused only because the first attempt holds the last slot or the whole balance.
Each router but the last gets 1.2 s to answer a hedge. The gain in a zone's loss has not been measured.

**One attempt's refusal is not the outcome.** An overloaded run left 16 reservations open: the first attempt got 429, and another
router accepted a hedge that the client had closed. We first blamed the refusal for that close, but the benchmark's client already
kept a hedge in flight; by its code, the hedge's own timeout had closed it. So there are two rules. After a refusal, a hedge
in flight gets its whole response timeout instead of 1.2 s. And if a hedge timed out or failed, a refused request is repeated once
on the same router, where its key attaches it to any stream that the hedge started. Attempts for a whole answer have no response timeout, so
there the other attempt gets one more hedge interval, at least 10 s. A hedge that is accepted only after the repeat's refusal still
holds its reservation for the resume window. The rules have unit tests; their effect on that run was not measured.

**Only hedges that do not win are budgeted.** The usual budget, a tenth of all requests, does not fit: a client keeps all
its streams on one router, so a pause needs a hedge for each of them at once. A hedge that wins replaces a reconnection
that would have come anyway. One that loses costs 1 of a budget of 10, which each operation refills by 0.1, and which can go
into debt. So an overloaded cluster gets one burst of at most one hedge per open stream, and afterwards a tenth of the
operations. This bound is tested; its effect on a real overload was not measured.

**Probes tell a partition from an election** (`cluster/reachability.py`). The search was long because silence from the
members could mean either. Now a process that searches, or whose followers are late, probes them every 0.1 s. If two of a
stream's three members ignore that for 0.3 s, no election can help, and the reader and the worker are sent away at once.
Gossip could not do this: it needs 2 s, and in a one-way partition it still hears everyone. `OwnHealth` could not either:
any peer satisfies it, also another process of the same router. Two kinds of reader keep the old 1.3 s: one that cannot
resume, for which the error is fatal, and a new one, whose stream may have ended and need only one member.

**The error names the members that do not answer.** A cut-off router cannot know who serves the stream, but it knows that
the quorum is among those it cannot reach. Clients use only names from their own list, so a key goes to no other address.

**Workers wait 1.2 s instead of 1.5 s,** because the hedge is useless until the worker has moved too.

## Measurements
`nobleflow bench workloads/router-stalls.toml --scale 0.005 --routers 5`, seeds 1 to 4, with the stalls pooled: 140 to 320
streams for each fault, and about 900 for the split. The machine was a shared 32-vCPU one with a load average of 8 to 40,
which these timer-bound figures tolerate. All runs were valid and had no violation. The runs were not strictly alternated,
and the builds also differ by unrelated commits. The benchmark's clients hedge in every column.

| Stall p50 / p99 / max, s | Before | Probes, named routers, 1.2 s | And one URL per router | Target p99 |
|---|---|---|---|---|
| Unaffected | 0.20 / 0.28 / 0.79 | 0.20 / 0.27 / 0.64 | 0.20 / 0.26 / 1.23 | |
| Kill | 0.41 / 0.78 / 0.89 | 0.44 / 1.02 / 1.45 | 0.36 / 0.95 / 1.01 | 1.0 |
| Pause | 1.62 / 2.48 / 2.52 | 1.39 / 2.25 / 2.64 | 1.40 / 1.90 / 1.92 | 2.0 |
| One-way partition | 2.60 / 3.08 / 3.16 | 1.44 / 2.10 / 2.12 | 1.40 / 1.98 / 2.09 | 2.0 |
| Minority partition | 2.62 / 2.92 / 3.02 | 1.45 / 1.96 / 2.04 | 1.44 / 1.90 / 2.18 | 2.0 |
| Two of five cut off | 1.70 / 8.18 / 12.80 | 1.22 / 2.15 / 2.64 | 1.24 / 2.19 / 3.11 | 3.0 |
| Drain | 0.24 / 0.42 / 0.61 | 0.23 / 0.44 / 0.53 | 0.24 / 0.48 / 2.92 | 0.36 |

In the last column every stream kept its worker, except in the split: 99.1 to 99.6%, against 96.7 to 99.0% before. The
maxima of 1.23 and 2.92 s are handoffs of streams whose client had been away; the second ended 9 s before the drain began.
The kill's p99 is the second worst of about 150 streams. It is higher than before, and these samples cannot tell why.

Each change by itself, with seed 1 unless stated:

| Change | Gain |
|---|---|
| Hedging, in the benchmark | Pause p99 from 5.71 to 1.89 s. A power loss has 1.94 s. |
| Hedging, in our clients | A pause on loopback: from 3.0 to 1.2 s in Python and in Node.js, in each of three runs. |
| Probes | Partition p50 from 2.6 to 1.4 s. Clients that neither hedge nor read the names have a p99 of 1.8 s too. |
| Named routers | Split p99 from 8.98 to 2.25 s. Probes alone did nothing for it, and a client that ignores the names has 7.8 s. |
| Workers' 1.2 s | Pause p50 from 1.60 to 1.38 s; the p99 did not move. |

## A wrong guess
The middle column's kill looked like a cost of the probes. The slow streams' workers had needed 6.5 round trips to
reconnect instead of 3.5, and a log of failed dials showed why: a router advertises `ws://host:port`, the worker was
configured with `ws://host:port/v1/worker`, and so it took the router that had just failed for another one. One
reconnection in five went there first. The directory now keeps one spelling.

## What followed
[Failover under load and with TLS](failover-under-load.md) removed most of a worker's round trips, the drain's gap and the
transports' lack of hedging, and measured the rest under load.
