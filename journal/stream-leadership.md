# Leaders, homes and edges: level-triggered messages and no acknowledgements

## Problem

A stream has three ends that fail independently: the process that holds the client, the one that leads its segment and
the one that holds the worker. After a router crash they are usually three different processes. Every edge-triggered
protocol that we sketched ("send the assignment once, retry on timeout") needed a separate recovery path for each
message that could be lost at each takeover.

## Decisions

**Every message states a level.** A job's home repeats "worker W holds epoch 2 and I have seen offset 412"; a reader
repeats "I need offset 380". The leader compares that with the committed state and sends what is missing. Takeover,
re-attachment, a lost frame and a returning reader are then the same code. The repeat is also the lease. A process
sends these messages to itself through the same outbox, so the logic exists once; only the run of tokens has a direct
call, because it is the hot path.

**Finding the leader is a broadcast.** We considered a leader cache with redirects. Asking all three members, of which
only a source answers, has no stale hints to handle and costs two extra small messages, only while searching.

**Workers get no acknowledgements.** The starting design acknowledged journaled tokens so that a worker could drop
them. An answer is at most `max_tokens` long, so the worker now keeps all of it until `Stop`. That removes a frame per
run, and frames are the main cost. "Resend from offset N" is just a repeated `Assign`.

**Every job starts as a standby.** The first plan assigned an epoch at once when no worker was alive, and used
`Prepare` only for speculation. Then each refusal, and each dead idle worker, would use up an epoch and look like a
handoff. Now an epoch is granted only after the worker accepts. The extra round trip hides behind the prefill unless
that is shorter than about one round trip, which placement includes in its prediction.

**Billing follows the reader.**

| Option | Why not |
|---|---|
| Generate and bill to the end | The user pays for tokens that nobody read |
| Cancel on disconnect | A tunnel or a router crash would end the answer |
| Buffer unjournaled tokens at the router | The buffer is lost at a takeover, and could leak a replaced worker's output |
| Leave them at the worker (chosen) | Reuses the resend of a takeover; the worker frees its slot when it finishes |

**The 10 seconds are counted, not timed.** A deadline of "loss + 10 s" would interrupt at once after a 20 s pause of
the leader. The leader instead adds up the intervals in which it really ran, had a reader and found nothing.

**Timeouts are judged by the previous timer tick.** An event loop runs due timers before it reads sockets, so after a
200 ms garbage collection every worker would look silent. Comparing deadlines with the time of the previous tick costs
20 ms of detection and makes a stall of our own harmless.

## Holes that we found by reading our own design

| Hole | Fix |
|---|---|
| A deposed leader, with its own uncommitted epoch 2, could stop the real holder of epoch 2. | A stop names the sender's committed epoch, and a home ignores it for a later one. |
| A worker that lost its job and was prepared again could be adopted in its old epoch, and continue from tokens that it never wrote. | A job without an epoch is adopted only while that epoch has no token. |
| A worker could hold a stream for ever by reconnecting, since each connection restarts its deadline. | Six re-attachments without a token make it invalid. |
| A leader can fail between the last token and `END`. | A new leader checks `max_tokens` and the stop strings before it looks for a worker. |
| A reader's offset beyond the committed count may mean that the leader is deposed, not that the client is wrong. | An open stream refuses only an offset beyond `max_tokens`. |

## Bugs that only running found

- Workers learned router URLs only from their first `Welcome`. Those that connected just after a start knew one router,
  and only 78% of its streams kept their worker when it was killed. `Welcome` is now repeated when the set changes: 100%.
- A local backlog was replayed in one loop, because local messages are delivered until none is left. 48 readers of
  32,000-token answers blocked the event loop for 2.7 s. Backlog requests now wait for the next flush.
- The leader and its handoff state pointed at each other, so every ended stream's prompt waited for a full garbage
  collection.

## One owner for the state machine

The leader had four flags for its own progress, and the handoff called back into it from the middle of `advance`: ending
a stream re-entered `advance` while the outer call still ran. Three files assigned a job's deadlines, and the two objects
pointed at each other.

| Option | Verdict |
|---|---|
| One flat table of the leader's phases times the handoff's states | Rejected. The handoff's eleven active states exist in only one phase, so the product would add nothing. |
| One class for both | Rejected. It would have 900 lines, and placement policy would be edited beside billing. |
| **A hierarchy: `streams/leader/phases.py`, with `handoff_states.py` as the substates of JOURNALING** | Chosen. The leader receives every event. The handoff reads a `StreamView`, and returns `StartEpoch` or `EndStream`. |

The phase table is executed. The handoff's table of rules is too, but its transitions are a description, because its
state is derived from the jobs and the time on each call. A repository test refuses any assignment to another object's
field in these ten modules. Messages still go through the outbox, and are not returned as etcd's `Ready` returns them.

One mutant went away: a deposed leader can no longer record a settlement, because the ledger's answer now only changes a
phase, and STOPPED has no transitions. With one owner it also became visible [when nothing is due](cpu-per-request.md#second-round-behind-the-handler).
