# Starved routers interrupted streams and quarantined correct workers

**Status:** fixed for the routers' part. A worker that needs over 3 s to answer `Prepare` is still no replacement.

**Found by** `nobleflow bench` with `long-conversations` through Chat Completions, on cores that other work starved.

**How it showed.** 12 streams ended as `no_replacement` beside free workers. For one of them, 41 workers accepted within 13 s, and each was stopped
without an epoch. The logs had 239 stalls of the event loops and 30 quarantines for `no_progress`.

**The first guess was half wrong.** It blamed late messages between a leader and remote registries. But many of the stopped workers were on the leader's
own router, and the load process, which runs all workers, was itself 1.1 to 2.7 s late during the whole episode. The report did not show that, because the
episode was in the warm-up. A history records `Accepted` when the agent sends it, and the injected network delay then waits for the same late loop.

The same workload and seed at scale 0.005, with cycles of SIGSTOP and SIGCONT for 25 s, with one number for each run:

| Stopped processes | Stop / run | Code | Router stalls | Longest lag of the workers | Interrupted | Quarantines |
|---|---|---|---|---|---|---|
| Routers | 250 / 15 ms | Before | 263 | 0.03 s | 0 | 0 |
| Routers | 120 / 2 ms | Before | 54 | 0.09 s | 0 | 0 |
| Workers | 250 / 12 ms | Before | 4 | 20.6 s | 42 | 11 |
| Both | 250 / 25 ms | Before | 203, 131, 175, 185 | 4.0, 6.4, 7.1, 4.7 s | 13, 0, 7, 8 | 25, 0, 2, 10 |
| Both | 250 / 25 ms | After | 197, 143, 159, 195 | 4.9, 7.3, 5.6, 5.4 s | 0, 0, 0, 0 | 0, 0, 0, 0 |

The second pair of runs shared its cores with other tests. `bench` marks a run with such lag as invalid, but still checks its history.

So slow routers alone did not cause it, and slow workers alone can. The simulator agrees: no loop of 0.2 to 1.7 s per iteration, and no link delay up to 2.5 s,
interrupted a stream whose workers answered at once.

**Cause.** The workers' and the routers' delays add up against one deadline of 3 s, and the routers charged the sum to the worker. They excused only a single stall
over 0.5 s, or a timeout factor over 2. Most stalls were 0.1 to 0.5 s long, but one occurred on every hop. In the simulator, a worker with a round trip of 2 s gets
the stream over quick links, and never over links with a delay of 0.6 s. The quarantine of an `overdue` worker had no such check at all.

**Fix.** A process knows whether a timer or a peer's frame was over 0.1 s late in the last 1.5 s, and a registry says so in each `JobReport`.

- No timeout that coincides with such a delay, at the leader or at the registry, counts toward a quarantine.
- A search ends only 3 s after its last candidate that such a delay, or an expired lease, may have affected.
- The deadline for an acceptance grows with the timeout factor, and the 10 s count more slowly by the same factor.

**Options that were rejected without a run.** Restarting the 10 s after each delay lets one late timer postpone an interruption to 20 s. Pausing them during every
delay would never interrupt a stream on a busy router whose model has no worker. Scaling the 0.5 s after which a second worker is tried would let one slow peer
lengthen every handoff.

**Tests.** `tests/simulation/scheduling/test_slow_routers.py` and `tests/unit/scheduling/test_job_proxy.py`.

**Cost.** One late timer can postpone an interruption to 14.7 s. A process that is late at least every 1.5 s quarantines nobody for timeouts, and keeps searching for as
long as workers that never answer are offered. Late frames from any one peer slow the count for all streams of a process.
