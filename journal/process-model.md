# Router processes

## Problem

Earlier prototype measurements put the cost of a token in the kernel, per frame, and showed one Python process carrying
about 600 to 2,000 streams, depending on the tokens per frame. A router machine at the peak has 3,750. Threads share one
interpreter lock, so a router needs several processes that look like one to clients and operators.

All new figures below are from a 32-vCPU AMD EPYC guest that other work loaded heavily (load average 20 to 150), with CPython 3.11.

## One supervisor, forked processes, shared ports

| Choice | Alternative | Reason |
|---|---|---|
| Each process binds the public ports with `SO_REUSEPORT`. | The supervisor binds them, or passes accepted sockets. | A dead process's listener leaves the group at once, so no connection waits in its queue. |
| The supervisor first binds each port without `SO_REUSEPORT`. | Nothing | A second router on the same port would start without an error and take half the connections. |
| Fork after the imports. | Start a new interpreter. | From SIGKILL to a serving replacement takes 0.11-0.14 s (9 runs, empty journal). An idle process has 11-14 MB of private memory. |
| The supervisor has no event loop, and waits with `sigtimedwait`. Its log thread holds no lock. | asyncio | A fork can inherit a lock that another thread holds. |
| `PR_SET_PDEATHSIG` | A pipe | An orphan would keep the ports and the directory lock. |
| Any process answers `/readyz` and `/metrics` by calling its siblings over the peer links. | prometheus-client's shared files; one port per process | It adds nothing to the token path, shows a hung process, and the same call serves the cluster's status. |

The supervisor kills a process that [hangs](bugs/known-12-frozen-process.md). To tell a hang from a pause of the whole
machine, it counts only time in which it ran itself.

## Which exceptions stop a process

asyncio logs an exception in a callback and carries on, which would leave a half-updated state machine serving. The
first rule was to stop on every exception other than `OSError`. That let anybody who can make a library raise stop
router processes, one after another. Now an exception in a timer, a storage completion or a peer's frame stops the
process. One in a client's connection costs that connection, and so does one from a worker's frame, unless it is a failed assertion.

Reading aiofastnet 1.2.0 showed a related failure: when `accept` fails with `EMFILE`, it calls a method that sockets do
not have, which would stop the process. A full descriptor table would also fail the journal's next file. The limits on
connections did not prevent this, because their sum exceeded the machine's hard limit of 20,000. Listeners now drop a
new connection whose descriptor number is within 512 of the limit, which needs no counting.

## Garbage collection

**Wrong guess:** `gc.freeze()` and a high threshold are enough. A prototype saw no collection at all in 20 s with them.

The product ran `evening-peak` at scale 0.045 on three one-process routers: about 880 streams and 415 workers each, at
90-100% CPU. Pauses are thread CPU time from `gc.callbacks`; one run of about 130 s for each row.

| Policy | Young collections | Long pauses at full load | Garbage found by each long pause |
|---|---|---|---|
| Frozen imports, thresholds (20,000, 5, 100) | These are the long pauses. | 100-247 ms, about every 25 s | 8,000-21,000 objects |
| Young every 100 ms, full on an adaptive interval | p50 0.5 ms, max 2.9 ms, 0.5% CPU | 190-288 ms, every 25-60 s | 10,000-25,000 |
| The same, without the cycle between a stream's leader and its handoff | p50 0.8 ms, max 3.1 ms, 0.7% CPU | 174-226 ms, interval still doubling toward 240 s | 11,000-16,000, source not identified |

CPython counts allocations net of deallocations. Under steady load the count hardly moves, so the youngest generation
grows until it holds every open stream, and a "young" collection visits them all. A timer visits each object once, soon
after its allocation, and frees short-lived cycles such as the traceback of a refused request.

The timer alone gained little, because one cycle kept every ended stream, with its prompt and tokens, until a full
collection. `gc.DEBUG_SAVEALL` found it: in a lighter run, 658 ended streams made up over 90% of the garbage.

A full collection is no shorter than before, only rarer. It stays under the 500 ms election timeout at this load, and
processes choose their times at random.

### Full collections only on evidence

The schedule that this section chose was [later removed](memory.md#what-could-block-the-loop).

With an interval that doubled from 15 s to 240 s, 90% of the worst stalls of unaffected streams still coincided with a
full collection. A census at each one, during `game-release`, showed that **they found nothing**: 0 objects of garbage in
nine collections, three of them in the storm, and in sixteen more at a higher load or with TLS. The pause is the visit itself: 1.3 to 2.2 µs for each live object, of which a
process holds about 150 per stream. The 156,000 objects of start-up were frozen already.

| Option | Verdict |
|---|---|
| Bounded increments | CPython 3.11 can collect only whole generations, and `gc.freeze` moves all objects or none. |
| Fewer objects per stream | It shortens the pause in proportion, and does not remove it. |
| Never collect | A cycle from a rare failure in a library would accumulate without bound. |
| Collect when `sys.getallocatedblocks()` grows | A prompt of 2 MB is one block, so it bounds objects and not bytes. |
| **Collect when resident memory exceeds 512 MB and has doubled, and every 3 to 6 hours** | Chosen. A collection that finds garbage sets the next interval from its rate, so a leaking process returns to periodic collections instead of doubling again. |
