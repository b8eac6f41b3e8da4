# Admission: a slot first, and fair shares

## Problem

A router admitted on gossiped spare capacity, journaled the prompt, and only then asked the ledger and looked for a
worker. Each case below was reproduced on real processes. The fleet has 32 slots unless the row names a workload.

| Input | Before | After |
|---|---|---|
| 100 simultaneous requests of 500 tokens | 96 accepted, of which 64 were interrupted | 31 accepted, none interrupted |
| `ledger-outage` at scale 0.01, 8 routers | 127 of 4,615 streams interrupted | 0 of 4,471; with 5 routers, 0 of 4,455 |
| 100 clients flood from an empty or a funded wallet; another sends 50 requests | With the empty wallet, 23 of the 50 got 429 | None, with either |
| An empty wallet sends 500 KB prompts | Each was journaled three times | Under 1 KiB each |
| Streams of 20,000 tokens, each closed after one token | Every slot was held for 300 s | 64 in a row are served at once |

## The order: hold, intent, reserve, accept

**A hold is an ordinary job that is not prepared yet,** so it has the lease, the reports and the failure handling of
every job. The search that used to follow the reservation now precedes it, and no step was added. In the simulator,
400 one-token requests each (commit b7110d0 against 0c0b1b1):

| Tick | Worker | Time to first token, ms | Python calls in routers and ledger, per request |
|---|---|---|---|
| 1 ms | Local | 122.0, 122.0 | 1,709, 1,757 |
| 1 ms | Remote | 129.2, 129.2 | 1,800, 1,843 |
| 10 ms | Local | 165.4, 165.6 | 1,018, 1,058 |
| 10 ms | Remote | 177.2, 178.1 | 1,167, 1,171 |

Calls stand in for CPU time, which the shared machine could not measure. The leader object is built when `ACCEPT` is
proposed. Building it at the commit is simpler, but would put a commit before the prefill.

A hold broke an assumption of failure detection: a worker with a used slot was expected to report often, but it does
not know of a hold. Holds also had to move behind prepared jobs in the predicted prefill queue.

**The owner record has only the receipt and the wallet.** A new leader therefore has no prompt for a pending request,
while the ledger may have bound the request's idempotency key to that receipt.

| Option | Outcome |
|---|---|
| Accept it, and end it as cancelled | The retry, which the manual asks for, would read an empty answer. |
| Keep it pending until a retry brings the prompt | Needs a message that carries prompts, a second admission at another process, and locks the credits meanwhile. |
| Let the retry replace the binding | Two concurrent retries need a compare-and-set, and get 410 once the empty stream has expired. |
| **Withdraw the reservation: release its credits and its key** | Chosen. One ledger operation, and every request that is not accepted ends the same way. |

A retry that finds the key in the few milliseconds before the withdrawal gets 503, and succeeds the next time.

**A remembered refusal is not an answer.** Answering 402 from memory would be wrong after a deposit or a settlement,
and for a retry whose own first attempt reserved the balance. The memory only sends the wallet's requests through a
read of the wallet, one at a time for all of them. With 100 clients on an empty wallet for 2 s, in the simulator:

| | Ledger rows | Bytes on router disks per refusal | 429 instead of 402 |
|---|---|---|---|
| Intent only | 3,764 | 185 | 5,061 |
| With the read | 31 | 1.8 | 74, all in the first burst |

**Many empty wallets.** That memory begins with a wallet's first refusal, which needs a slot. 140 empty wallets that started
together took turns in 12 slots, each once on every router, and another wallet got 429 for 3 s.

| Option | Outcome |
|---|---|
| Read every wallet before its hold | A ledger round trip more for each request, and a third more ledger operations. |
| Read unless the wallet has just paid here | Built. Every first request was slower, and wallets that had spent one credit each could repeat the burst. |
| **Limit the holds without a read** | Chosen: 3% of the streams that the process leads, and one more unless it refused a wallet in the last second. |

At the peak that allows 28 holds in a process that has about 8, so it costs nothing. On a running cluster the 140 wallets
got 120 answers of 429 before, and now 402 for all; in the simulator they hold three slots once.

## Fairness

A running stream is never preempted: acceptance is a promise of capacity, and its worker would lose its pay. So
fairness can only decide who gets the next free slot.

| Option | Outcome |
|---|---|
| A fixed limit or a token bucket per wallet | Not work-conserving. |
| Gossip each wallet's usage | Stale by up to a second, in which a flood takes every slot. |
| Dynamic thresholds, as in switch buffers: admit while usage is at most k times the free slots | Right for large pools. With 12 slots, any k that lets one wallet fill the pool also lets it take the last slot. |
| Refuse wallets above the water-filling level | A second flooder below that level takes the slots that were kept for a light wallet. |
| **Leave a slot for each lighter wallet that asked in the last 5 s** | Chosen. Each pool decides alone, exactly, and sees a wallet's use through every router. |

The first four were rejected on paper. Usage is the slots that a wallet holds now, which is its rate of worker time; a
job counts as its whole worker while it prefills. A pool remembers one wallet for each level of usage, and levels grow
by a factor of 1.4, so the state is a few entries for any number of wallets.

Two additions were needed. A lighter wallet **waits** up to 2 s if one wallet dominates the pool. And in a fleet of 17
slots or more, the largest pool keeps **one slot for a newcomer**, because otherwise 32 long streams shut everyone out
until one ends. That slot is the only exception to work conservation, and is no more than the 3% of handoff headroom,
which rounds to nothing in small pools.
The [independent check](independent-check.md#directed-scenarios) lost that slot whenever another pool became the largest,
so a pool now keeps one unless a larger pool advertises one, and also for 1.5 s after a worker has joined it.

In the simulator with 32 slots, turning off one part at a time:

| | 429s of 30, flood of short streams | The same, endless streams | 429s of a wallet with 10 loops | Streams of two flooders, one 8 times as eager |
|---|---|---|---|---|
| Everything on | 0 | 0 | 0 of 49 | 60 and 52 |
| No slots left for lighter wallets | 0 | 0 | 5 of 43 | 70 and 41 |
| No waiting | 0 | 0 | 63 of 112 | 60 and 51 |
| No newcomer slot | 0 | 30 | 0 of 50 | 62 and 50 |
| None of the three | 29 | 30 | 257 of 289 | 72 and 40 |

Levels alone counted all wallets without a slot as one. The independent check ran four wallets with one stream each beside
a flood, and 56 of their 74 requests got 429: whenever two of their streams ended together, the flood took one of the slots.
A pool now also remembers up to 16 wallets that were refused in the last 5 s, or whose last stream ended in the last second,
and a wallet with more than an equal share leaves a slot for each. In the simulator, eight such wallets then got no 429 once
the flood's first streams had ended, and the flood kept 21 to 24 of the 32 slots. Until then they share the newcomer's slot.

That flood paid nothing: it closed each non-streaming request before its end. Such a caller has received nothing, so the
share of worker time is the only limit on it.

What the tests found in the first version:
- Twelve 30,000-token prompts reached every worker, because the exchange of a slot for an idle worker was not subject
  to the share. Once it was, the other wallet still waited behind them in its local pool. A pool now declines a slot
  behind a long prefill queue until the others have been asked.
- The newcomer's slot could be that of a stream without a reader, which took it back. It is now always a free one.

## Streams without a reader

Their slots count as spare at once, and a free slot anywhere is taken first. The job is stopped after 10 s. Stopping
sooner would save little: in the workloads, 97% of the readers that return do so within 10 s, and each one that is
later costs a prefill and a volunteer's pay. A new leader lends no slot for 3 s, while its readers reconnect.

A returning reader's search is subject to its wallet's share. With a handoff's priority, a wallet could fill the fleet,
leave, fill it again and return, and hold every later slot. It is not interrupted while any worker is busy, since the
router itself gave its slot away. Resuming the old job under its old epoch was rejected: a delayed run of the first
generation could be joined to the second. The same worker gets a new epoch instead, and is paid for both.

## Rejections at scale

Gossip only orders the pools; a request asks up to five. After a search has failed, that wallet's requests ask no other
process for 0.1 s. `python -m tests.simulation.admission.test_admission_at_scale` runs the real pools and search for 64 processes
at 4,000 requests/s for 60 s, with gossip 1 s old, streams of 15 s that are only timers, and Zipf wallets:

| Case | Slots in use | Rejected, of about 240,000 | Messages per request |
|---|---|---|---|
| Even load | 88% | 0 | 0.0001 |
| One router gets all requests | 83% | 0 | 1.8 |
| Half of the pools are four times as large | 83% | 0 | 0.5 |
| 65% load, and one wallet sends another 4,000/s | 96% | 0, and 36% of the flood | 1.0 |

On a busy machine, the share check took 17 µs per request at 65%. Choosing the worker took 255 µs, because placement
then scanned the whole pool for each prompt that met its limits on none of the sampled workers.

## On a running cluster

`game-release` at scale 0.01 with 3 routers, one run each, side by side on a busy 32-core machine. Differences of this
size are noise.

| Commit | Accepted | Overloaded | Interrupted | First token p50, p99 | Unaffected stall p99 | Server CPU per token |
|---|---|---|---|---|---|---|
| b7110d0, before | 14,332 | 0 | 0 | 0.98 s, 3.26 s | 0.64 s | 69.5 µs |
| 0c0b1b1, after | 14,332 | 0 | 0 | 0.99 s, 3.10 s | 0.57 s | 70.7 µs |

In `ledger-outage`, the overload rejections rose from 577 to 720, in place of the 127 interruptions. The run before the
change was invalid, because its load generator was late 2.6% of the time.

## What a new leader must know about a stream without a reader

The independent check drained a leader after its streams had lent their slots: 3 of 3 were interrupted when their readers
returned, and a Chat stream that had been closed 0.5 s earlier kept its whole wallet reserved for 5 minutes. Both facts
were only in the leader's memory. The manual even excused the first.

| Option | Outcome |
|---|---|
| Take every inherited worker that does not report for preempted | No record, but each handoff after a router fault would lose its priority. |
| Journal the preemption | Only the worker's process knows it, and its one report can be lost. |
| **Journal `UNREAD`, and lend the slot when it has committed** | Chosen. It holds until the next token or `ASSIGN`, so a reader's return needs no record. A leader that is cut off no longer lends the slots of the readers that it sends away. |

The record also carries a cancelling close, which the reader's process repeats until it has committed. The simulator had
hidden the interruptions, because it excused every worker that had held an epoch. It now excuses only replaced ones.

The same check had two workers per router list 256 invented jobs each. Those counted as load, 3% of the load is kept for
handoffs, and 40 of 40 requests got 429 beside an idle worker. A restored job now counts only once a leader confirms it.

## Prompts that cost nothing
Prompts are free, and an unread stream lends its slot. So one wallet that sent 450 KB prompts and closed each request added
611 MB to every router's memory in 25 s. Cancelled responses with a stored prompt added 364 MB to every disk.

| Option | Result |
|---|---|
| A quota on all open streams | Not built. It limits a customer with long contexts, whose streams the slots already bound. |
| End a wallet's oldest unread streams | Not built. It breaks the promise of the resume window. |
| Store no prompt without a token | Not built. 450 KB would cost one credit. |
| **32 MiB per wallet and process for unread streams, and again for stored prompts beyond 256 bytes per token** | 152 MB of memory and 101 MB of disk, then 429. A stream that is read costs one lookup. |

## Limits that remain
A process lets 16 requests of lighter wallets wait at a time. While one wallet fills the fleet, all others share the one
slot that was kept. The prompt quota is per wallet, so many funded wallets multiply it, and a restart forgets the stored
prompts. The log's prompts are bounded only by the rate of large bodies.
