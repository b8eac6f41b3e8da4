# Promises under overload

## Problem
Two overloaded runs of [member replacement](member-replacement.md) had violations that nobody explained: over a thousand
silences after a restart, and one stream that was charged for a token written 11.6 s after its reader had left. Overload
may cost time, but not a promise.

## Silences
`restart-during-loss.toml` on an 8-core virtual machine, with three pinned routers, one run each:

| Scale | TLS | Refused as overloaded | Violations |
|---|---|---|---|
| 0.047 | No | 28% | 0 |
| 0.06, restart 60 s after the loss | No | 52% | 0 |
| 0.035 | Yes | 43% | 504 |
| 0.04, restart 60 s after the loss | Yes | 32% | At least 20 |

All that were listed were resumes that got no byte in 5 s, from the one router that was never faulted. They had waited at
the bottom of its [handshake queue](reconnect-storms.md), which took the newest connection first. Two things filled it: the
draining router dismissed all its readers in one tick, and their errors named the same router first. A queued connection
is now reset before a client's timeout, a drain [moves its readers gradually](failover-under-load.md), and the order of
the names depends on the receipt. With all three, two more runs of the third row had no violation; without the change to the queue, one
had 127. We could not reproduce silences in plaintext, where the earlier run had them.

## Billing without a reader
The checker excuses this rule during a router fault, so the violation came before the power losses, from the overload
alone. That run's history is gone. We suspected its network, and limited the loopback of a network namespace to 70 or
50 Mbit/s with a queue of 6 MB, under a load that needs more (scale 0.03, 8% of the clients abandon their stream). The
rule was not violated in two runs, but the longest delay was 9.0 s where a quiet network has 5 s. Reading the code with
that in mind found three ways to pass 10 s. **We do not know which one the original run hit.**

| Cause | Bound before | Fix | Test |
|---|---|---|---|
| A half-open client was detected at its second retransmission. That comes after three retransmission timeouts, which are seconds each on a congested path. | Three timeouts | One retransmission is enough once nothing was acknowledged for 4 s. Window probes still need two. | `test_liveness.py` |
| A remote reader's lease counted from the arrival of its renewal. Behind a backlog, renewals keep arriving after the reader has left. In the simulator, a link that was 12 s behind billed 12 s. | None | The leader probes each process that sends renewals, and ignores them while its probes take over 2 s. | `test_billing_readers.py` |
| A reader that searches also asks its own process, whose subscription has no lease. If it closed before it had used that answer, it sent no `Unsubscribe`, and the stream was billed to its end. | None | Every reader that closes unsubscribes from its own process. | The same |

Options for the backlog:

| Option | Verdict |
|---|---|
| Renewals carry the sender's clock, and the leader tracks the smallest offset | A suspended machine shifts the offset for good, and all its readers would be refused. |
| Renewals echo the leader's clock | A search goes to three members at once and has nothing to echo, but it renews too. |
| The reader gives up when its own round trip is long | The renewals that are already queued still arrive. |
| **A probe for each peer, behind the same queue** | Chosen. It uses one clock, covers every kind of renewal, and costs two messages twice a second for each peer that relays. |

The bound is now 5 s for the half-open connection, 2 s for the link and 2.5 s for the lease and its check. A reader behind
such a link gets `unavailable` and resumes elsewhere.

The limited network also produced thousands of silences, as it must: a keepalive cannot arrive within a second through a
queue that is longer than that.
