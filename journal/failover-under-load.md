# Failover under load and with TLS

## Problem
The [stalls under a router fault](router-stalls.md) had been measured at scale 0.005 in plaintext. With TLS and routers that
were 75% busy, a kill cost 1.6 s instead of 1.0, and a drain 1.7 s instead of 0.4. We printed each slow stream's
connections, assignments and worker sessions from the history, and found three causes:

| Cause | Evidence |
|---|---|
| Round trips | With TLS a worker needs five until its tokens flow again. A reader needs three, and then one of its worker's, because nothing is journaled without a reader. The p99 round trip is 0.2 s. |
| Herds | A drain dismissed all readers in one tick. Errors named the same router first, and after a partition only the two members, which were also taking over the segment. Their handshakes took 2 to 4 s. |
| The takeover | One follower handles a report and a subscription for each of several hundred streams, which takes 0.3 s or more beside its own load. |

## Decisions
**A spare connection** (`worker/spare.py`). Each worker keeps an idle, authenticated connection to a second router, and
sends `Hello` on it when the first fails. That leaves two round trips, and no handshake on the survivors. It doubles the
worker connections. The router chooses the spare's router, since a worker cannot tell whether two URLs are one router.
We did not build `Hello` in a header of the upgrade, or tokens sent before `Assign`: each saves one round trip, and no handshake.

**The registry keeps 2 s of relayed runs** (`scheduling/workers/run_history.py`), and answers `AssignJob` from them. It keeps
references to the batches that it has sent anyway, and indexes them only when asked.

**A drain asks readers to move**, 250 a second, with a comment that names a random router. Our native clients read both
connections and skip the repeats. An event would break parsers that reject unknown names. The transports for the OpenAI SDKs
ignore it and are sent away 1.5 s later, because a chunk of several tokens cannot be trimmed by its text.

**A drain transfers a full segment late:** once 100 of its streams are left, or after 15 s. It stays quick if no other router
takes new streams. Without that exception, the drain of one of two routers stopped admission for 20 to 30 s.

**A cut-off router names any router beyond the partition.** Once two routers fail together it probes all of them, and the
receipt selects one that does not answer. The leader also steps down after 0.75 s instead of 1 s.

**The transports for the OpenAI SDKs hedge,** with the native clients' code. The blocking one runs the asynchronous one on a thread.

## Each change
A kill and a drain on one 8-core virtual machine, with pinned routers that were 65 to 75% busy, and hedging clients. Each
figure is the p99 in seconds of one valid run, over 370 to 830 streams; unaffected streams had 0.26 to 0.33. Rows are
cumulative, and unrelated commits landed between them. The runs were not alternated, so only large differences count.

| | Kill, 5 routers, plaintext | Kill, 4 routers, TLS | Drain, plaintext | Drain, TLS |
|---|---|---|---|---|
| Before | 0.93 | 1.62, 1.64 | 0.67 | 1.85, 1.67 |
| Spare connection, run history, gradual moves | 0.61, 0.70 | 1.30, 1.00 | 0.48, 0.57 | 0.42, 0.60 |
| Late transfer | 0.68 | 1.07 | 0.30 | 0.32 |
| [Leases in groups](reconnect-storms.md), and later work | | 0.98, 1.28, 1.12 | | 0.29, 0.26, 0.29 |

The three changes of the second row were not measured apart under load. In the simulator, with a round trip of 0.3 s, a
kill stalls for under 0.75 s, and a transfer of leadership for under 0.15 s.

## Sixteen routers
One process on each of 16 three-core machines, with TLS, at scale 0.15: 22,000 tokens/s and 75 to 80% of a core each. Each
router's clients and workers start on its own machine. So a process hands over as large a share of its load as at the peak,
but there are only a quarter as many processes. One run of `router-stalls` for each row; p99 in seconds.

| | Kill | Pause | One-way | Minority | 7 of 16 cut off | Violations |
|---|---|---|---|---|---|---|
| Errors name the members (invalid: late 2.09%) | 0.94 | 2.23 | 3.71 | 3.32 | 9.55 | Silences |
| They name any router; step-down at 0.75 s; handshakes oldest first | 0.97 | 2.05 | 2.23 | 2.01 | 4.25 | 0 |

**Repeated kills miss the target.** With three kills 18 s apart, the p50 / p99 was 1.00 / 1.66 s before this work and
0.79 / 1.89 s after its first steps. The first two kills had about 1.1 s. The third hit a follower of the second, and
about twice as many streams stalled: its successor needed 0.44 s from its election to the takeover, and 0.8 s more until tokens flowed.

A later run with two kills 16 s apart had 0.86 / 1.23 s, and 0.53 s for a drain against 0.39 for unaffected streams. Its clients
hedged after 1.0 s, as an alternative for pauses. At 80 to 90% of a core that gave 2.35 s, so the default stays 1.2 s.

## Real power losses
Five routers with TLS ran on machines of their own, with `router-losses` at scale 0.02 from three others. Two machines were
destroyed 15 s apart. No stream hung, and there was no violation. The p50 stalls were 1.55 and 1.52 s, but the p99s 5.0 and
10.1 s; the first group includes streams that met both losses. The longest stall of an ordinary client before the second loss
was 2.05 s. After it, a hedge could go to the router that was already dead, and blocked others until the idle timeout. Our
clients now give a hedge 1.2 s. That is tested, but was not measured: the benchmark's clients still wait.

## Failures and wrong guesses
- A test over TLS hung once. Node.js 20 ignores the abort signal of a `fetch` with `redirect: "error"` after a garbage
  collection. That had been in our transport from the start, where it could disable the idle timeout.
- The benchmark's clients retried at random with a backoff, also on dead routers, which made a second loss look like 2.6 s.
  Those that hedge now use the product's choice of routers. Of this page's figures, only the first 0.93 and 0.67 lack that.
- A drained router twice took 15 s more to exit, which we attribute to a slow reader's unsent buffer. Such a reader is now reset,
  and two more runs had no such delay.
- We expected the worker's move to dominate a drain. It was already without a gap; the transfer and the readers were not.

## What remains
| Miss | Where the time goes |
|---|---|
| A partition with TLS, 2.0 to 2.3 s | 1.0 to 1.1 s until the reader is sent away, three of its round trips (0.6 s), and 0.3 to 0.5 s for its handshake, subscription and first commit on busy processes |
| A pause with TLS, up to 2.05 s | The same, with 1.2 s until the hedge |
| Half of the routers cut off, with TLS | The side with the ledger gets all new requests and is overloaded. A worker with streams on both sides serves one side at a time. |
| Repeated kills | A segment has two followers, so two processes share a dead one's takeover. More, smaller segments would spread it, at a cost in every tick. |

## A drain that hung its readers

An integration test of a drain hung in 5 of 82 runs on a loaded machine, and in none of 19 on a quiet one. The guesses were
a stopped timer, the grouped leases and the delay probes. A log of each reader's lease showed that none had been told of the
step-down. Tokens that a registry releases between ticks were proposed after the last delivery of local messages. That proposal
could complete a transfer of the leadership, and its `ReleaseReader` messages then left with the frames for peers, addressed to
the process itself. A local lease never times out, so the readers waited for ever.

The simulator's network delivered such frames, and the real one drops them. Local messages are now delivered after every
proposal, and the outbox asserts that none is left. With the assertion alone, 2 of 8 seeds of a scripted drain fail.

## A partition during a storm
With nearly half of the routers cut off for 35 s, clients that retry at random stalled for 11 to 14 s at p99. We suspected the
storm's handoffs. But of the 30 slow streams that we printed, every one had its worker back within 3 s. Its client was visiting routers
on the wrong side, each of which searched for 1.3 s, in case the stream had ended and the one member on that side could serve it.

That member now answers that it cannot, and a router that gossip or probes show to be cut off refuses at once.
`storm-with-partition` on nine routers at scale 0.015 went from a p99 of 7.7 s and a maximum of 12.7 s to 4.2 and 8.4 s, and 3.9 and 5.4 s
in another run. The machine was shared, and both later runs were invalid through a late load generator. A refusal takes 10 to 70 ms. The rest is the
client's own backoff of 0.6 s for each wrong guess; ours follow the routers that the error names.

## A zone's loss
`zone-loss` on nine routers with TLS had a p99 of 3.8 s once the benchmark's clients followed ours. The slowest had hedged twice into the
dead zone, for 1.2 s each. The first three hedges were given 1.5 times as long as the client's own first response took, and at
least 0.6 s. Overlapping hedges would not depend on that estimate, but need a third connection in four clients.
The p99 was then 3.6 s, from workers whose spare connection led into the same zone. With spares in other zones it was 2.4 s. Each
figure is one run on a shared machine, and the last two were invalid through a late load generator.
The short timeouts did harm under load, and [were removed](load-generator.md#hedging-as-the-shipped-clients-do).

## A kill at the peak
With the streams of a dead process dealt to four others, 96 processes took over within 0.15 to 0.57 s, yet the p99 stall was 1.75 s.
The worst streams were those of the two busiest new leaders, which ran at 95% CPU. A new leader must talk to nearly every process at once.

| Its work | Change | Gain by itself |
|---|---|---|
| Up to 186 TLS handshakes, because idle links closed after 10 s | Up to 128 links to live peers stay open. | A link took 10 ms of CPU at its two ends together, on a busy machine. It holds 100 KB. |
| Answering probes, for 1.5 s after each search | A member that has answered is probed only while a search goes on. | From 4,886 to 4,339 frames in 2.5 s, among 32 simulated routers |
| Searches that repeat during the election | Two for each check instead of eight. The new leader announces itself anyway. | From 4,403 to 3,418 messages there |
| The candidate's write of its term, and then the voter's | Both write at once. | One sync of three; not measured |

Journaling for a second without a reader would spare a returning reader one commit. We did not build it, because a client that never
returns would pay for those tokens.

[The phases of a failover](failover-phases.md) continues from here.
