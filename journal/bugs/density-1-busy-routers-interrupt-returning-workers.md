# density-1: after an outage of the workers' network for 8 s, busy routers interrupt a quarter of the streams

Status: fixed

**Found by** an independent test at the peak's load for each process (run by a model).

**How it showed.** About 900 of 3,300 streams ended as `no_replacement`, 3 s after the network had healed. Half of them had already sent `Assign` to their own returned worker. At a tenth of the load none did.

**Cause.** The searches of stalled streams filled the CPUs, so the workers' handshakes took up to 4 s. A search was extended for a router's delay only while it had a candidate, and not for a worker that had just reconnected.

**Fix.** A search continues, up to its limit of 30 s, until 3 s after a worker's connection last waited 0.1 s for a read at the leader. Until the stream has waited for 13.5 s, it also continues while any
[event loop is late](../backlogs.md), or its own worker has reconnected within 3 s. The queue's share triples from a wait of 0.4 s on instead of 1 s. The find's script then had no interruption, in one run whose load generator was late.

**Failed attempt.** Extending the search to 30 s for every late event loop, and to 13 s of the search's own count for a reconnection, broke the promised 15 s in two existing tests.

**Test.** `tests/simulation/scheduling/test_returning_workers.py`.

**Cost.** An interruption can come up to 3.5 s later, or at 30 s while workers' connections keep waiting. The searches still fill the CPUs during such an outage, and 948 streams changed their worker in that run.
