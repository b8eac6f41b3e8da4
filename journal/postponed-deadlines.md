# Deadlines are postponed, and never restarted

**The problem.** Five bugs of 0.6.0 had one form: an event that should not count against a worker restarted a timeout, and recurred before it expired.
The events were a [stall](bugs/saturation-2-recurring-stalls-hide-a-lost-worker.md), a reader's reconnection ([twice](bugs/routing-10-reconnections-keep-a-worker-without-tokens.md)),
a [worker's move](bugs/recording-6-moved-job-outlasts-its-reader.md) and a [late timer](bugs/unlisted-7-late-router-searches-without-end.md). A sixth was the
opposite: the [wait for a verdict](bugs/apps-4-slow-verifier-replaces-workers.md) counted although the router took that time.

## The design

- **Running time.** `PauseDetector.convert_to_running_time` maps a monotonic time to a clock that counts at most 0.25 s between two checks. It keeps the last
  256 stalls, so it also converts the times that the data plane and the leases record. A leader's deadlines are on that clock, and a stall has no handler there.
- **`TokenWait`** is the one measure of how long a stream has waited for a token. It also leaves out a reader's absence and the wait for a verdict. The progress
  timeouts, the delay of a fence and the refusal of slow slots read it.
- **The registry** compares monotonic times in a kernel, so it moves them by the stall's length.

## Options

None of these was timed. They were rejected by reasoning.

| Option | Why not |
|---|---|
| Add each stall's length to every stream's times | It visits all streams just after a stall, and a time that was recorded before the stall was noticed is moved twice. |
| Let each stream apply the stalls that it has missed, at its next event | The same double count, by up to a whole pause. |
| Give the whole scheduler the running clock as `now` | Tokens, leases, permits and predictions of a prefill need monotonic time, and nothing would flag a mix of the two. |
| Count nothing of a stall | The deadlines of a router whose every pass is a stall would never pass. |
| Use the search's clock, which also slows down with late peers | One congested peer would delay every handoff of the process, up to ten times. |
| Only postpone the registry's deadline for a report | After a long pause, a worker is dialing another router, and the manual gives it 3 s for that. It now gets them once for each silence. |

A stall of 0.25 to 0.5 s used to count in full, and is now left out beyond 0.25 s.
