# One worker for each credential

## Problem

The slot limit was enforced by the process that holds a worker's connection. Three workers with one credential on three routers had 21 slots against a limit of 8 ([launch-5](bugs/launch-5-shared-credential.md)).
At one process they displaced each other in turn, and lost their jobs each time.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Lease each slot from one coordinator | A round trip for every stream. |
| Offer no slot until the connection is verified | After a router's crash, its workers are needed at once. |
| Gossip every `hello` | Each reconnection would reach all 128 processes, just while they are busiest. |
| A coordinator for each worker, by hash | Every process would need a link to every other. |
| **The ledger records each worker's process, and the next one asks that process** | Chosen. The row also locates the worker for its standing, and makes its id known. |

The record is a compare-and-swap. With a plain swap, the third worker could ask only the second, which has just been rejected, and pass.

## The proof

A false detection would end an honest worker, and a worker that moves has two connections for a while. An id of the run would tell them apart, but old or dishonest workers send none. So the rule uses order alone: a worker never returns to a connection that it has left.
The new process waits for the echo of a fresh ping, then for one at the recorded process, and then for one of its own again. No clocks are compared.

| Omitted step | False detection |
|---|---|
| The first | The worker still uses the old connection, because `welcome` is delayed. |
| The second | The old connection is silent, but open. |
| The third | The worker has moved back. |

The unit test fails without any one of them. Its first version passed without the first step, because its worker switched connections at once.

At one process the order cannot be observed, since only one session exists. There the id of the run decides, and a `hello` without one still replaces the session. That keeps the limit too.

## The penalty

The later connection loses its jobs, and the id gets a quarantine. A current worker exits, so an honest mistake costs 2 s. Workers of 0.4.0 reconnect, and the quarantine doubles.

| Three workers on three routers, one run | Result |
|---|---|
| 0.6.0 | Two were rejected 2 to 3 s after connecting, and exited. One quarantine. |
| 0.4.0 | Two were rejected every 3 s. After 40 s the fifth quarantine, of 32 s, was running. |

In the first version the agent reconnected once before the command noticed the rejection, and could have taken a job. It now closes itself.

## Cost

No stream pays. Each connection costs one ledger operation, or two after a move, and one more every 5 minutes. A process sends at most 40 first claims per second. The periodic passes over the sessions, with that for
changed standings, take 0.23 ms per second for 300 workers and 1.5 ms for 2,000 (the same comprehensions on stand-in objects, best of 200).

## What remains

The limit is exceeded until the detection. Modified workers that change their process every second never complete the three steps. At cluster version 1 nothing is recorded.
