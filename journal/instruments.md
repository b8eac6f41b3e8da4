# Instruments: crashes, stalls of the event loop, and a stream's stall

## Problem

Outside tests of release 0.2.0 found three things that our own instruments had not reported:

- Three router processes crashed in a run of the peak. Their supervisors restarted them, and the report did not mention it.
- One process stopped for over 2 s with no fault, which caused most of 496 violations. The report listed 20 of them,
  and nothing recorded the cause. The suspects were a full collection, `MADV_COLLAPSE`, file I/O and the host.
- A client waited 6.1 s for a paused router, and the stall metric recorded 0.00 s.

## Unplanned exits

| Option | Verdict |
|---|---|
| Sample each node's process ids | It misses a process that dies between two samples, and PostgreSQL's children come and go. |
| Restart counters in `/metrics` | A planned kill of the router erases them. |
| **The supervisors' log lines, and the exit status of the node's first process** | Chosen. Logs outlive the node, and each host of a run reads its own. |

An exit is planned only if the harness sent the signal. A crash during a drain was not logged at all, because a defect
and a drain that timed out both had exit code 1. A defect now has 70. A crash of PostgreSQL itself, which Patroni repairs, is not counted.

## Stalls of the event loop

| Option | Verdict |
|---|---|
| asyncio's debug mode | It times every callback, and names neither the line nor the cause. |
| A watchdog thread | It takes the interpreter lock from the loop at each look, and cannot run during a collection or a long call in C. |
| `faulthandler.dump_traceback_later` | Each postponement starts a thread, and its output is not a log line. |
| **A timer signal that a heartbeat keeps postponing** | Chosen. It fires only in a stall. Its handler runs as a long call returns, so the stack still names the caller. |

The cause is the largest of six times: the thread's CPU time in and outside collections, its wait in the run queue,
the hypervisor's steal time, and the rest, which is a stop signal if `SIGCONT` arrived and otherwise a blocking call.
A virtual machine that is frozen without steal time therefore appears as `blocking_call`, with an innocent stack.
Tests cause five of the six; the hypervisor's is untested.

In 25 minutes of a soak and 64 directed scenarios on an overloaded machine, the stalls of serving processes were the scheduled pauses,
341 of `cpu_contention` of up to 0.75 s, and a few of `code` of up to 0.22 s. The longest other ones, 1.1 and 4.6 s, were
the replay of the log before a process served; the monitor now starts after it. The 2 s stall has not been reproduced.

## A stream's longest stall

The leader measured it in its own memory, and restarted the clock whenever a reader attached. So a takeover erased both the past and the wait in progress.

| Option | Verdict |
|---|---|
| Measure at the reader | Closest to the client, but the reader dies with its router, and the next one does not know when the last token was sent. |
| The leader puts its result in `END` | Still lost at a takeover. `END` is also proposed before the last tokens commit, which after a takeover may be the whole rest. |
| Each member uses the time at which it applies an entry | Followers apply late, and a restart replays. |
| **Each `TOKENS` record has its time, and every member derives the waits** | Chosen. It adds 10 bytes to an entry, no record, and a comparison per run in a compiled loop. |

The time is that of the proposal. A leader proposes nothing while a commit is 0.15 s overdue, so a slow commit shows too.
The first `TOKENS` after such a delay, a stall of the leader or a takeover names that cause. `UNREAD` says whether the reader left
or was lost: only the former stops the clock. Under six kinds of fault in the simulator, the result is within 0.25 s of the client's.

Limits: the skew between two leaders' clocks is part of a takeover's stall. A pause of a router that only relays a stream
counts once its lease of 1.5 s has expired with no other reader, so not for a client that hedges sooner. The alert on stalls of the event loop covers that.

## The audit's scenarios in CI

Nineteen scenarios were outside `make test`, because they were long or had a limit on a stall that needs a quiet machine.

| Option | Verdict |
|---|---|
| Keep the limits | At a load average of 50 to 140, 2 of 132 floods exceeded 0.54 s. The median was 0.24 s, and the longest 0.63 s. |
| Subtract each process's wait for a CPU | Not built. It misses the hypervisor and a shared disk. |
| **Add 5 s to each limit in CI, and bound the CPU time of a loop iteration** | Chosen. The bound is 0.5 s in every scenario, and the most in over 300 runs was 0.19 s. |

So CI no longer sees a stall below 5 s that consists of short iterations. The command without slack does, and the simulator bounds the time of a takeover.
The first runs found [a slow header](work-accounting.md#what-failed). Four other failures had these causes:

| Test | Cause | Evidence |
|---|---|---|
| `admission.many_readers` | Its 2,490 readers shared the client's event loop with the measured streams. They now have a thread. | A stall of 3.65 s while no router logged one. On two shared CPUs, 1.5 s before and 0.55 s after. |
| `admission.many_empty_wallets_flood` | The first burst of empty wallets held the slots for longer than the scenario's 3 s. 884e9fe [fixed that](admission.md). | On one CPU, its parent failed 1 of 3 runs, at requests 0 and 3. The flood itself got 371 to 744 answers of 429, and now none. |
| `progress.failing_leader_disk_then_dead_follower` | It killed a follower after 9 s, but detecting and replacing the leader takes 8.4 to 9.8 s. It now waits for that, for up to 12 s. | The routers' logs |
| `test_floods.py` | The flood ran on the test's event loop between a request's connect and its send, so the connection was evicted as idle. | Inferred from a close without a reset. It then passed ten times. |
