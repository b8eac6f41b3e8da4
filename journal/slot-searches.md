# Searches for slots that stalled the event loop

## Problem

A [run at the peak](time-budget.md) logged 894 stalls of the event loop in the routers' own code, the worst of 1 to 2.4 s. Many of their stacks ended in
`grant_slot`. A stall makes workers look silent, and each false handoff starts one more search.

Three costs multiplied:

- Every waiting handoff asked its own pool again in every timer, and again whenever another handoff began.
- A failed attempt predicted a first token on every worker that was prefilling a new stream, to find one to preempt.
- While one handoff had found only unsuitable slots, each new request excluded nearly all workers. The search computed each one's cost, and then looked it up in a tuple of all their ids.

## Decision

| Rule | Bound |
|---|---|
| After eight attempts of a pass have failed, the other waiting searches take turns. A success is not counted, so free slots are taken at once, in the order of rank. | About 500 attempts a second, plus the first eight in each pass |
| A new handoff repeats the waiting ones only if those are few, or have not been repeated for 20 ms. | |
| A victim is sought among the 16 fastest eligible workers. | 16 predictions |
| A handoff that declines slow slots asks at most eight other pools in a round. | 8 messages |
| More than eight excluded workers are removed before the search. | One pass over the pool |

A budget in CPU time would bound the work more exactly, but the simulator could not test it.

## Measurements

With 200 handoffs waiting in one simulated process, the pools were asked 4,100 times a second before, and 640 times after. The first number grows with the
waiting streams, and the second does not. `test_slot_searches.py` also checks that all 200 continue within 1.5 s of the arrival of new workers.

On `half-lost` with seeds 91 and 92, the p99 stall was 4.94 s with the first three rules and 4.94 s without them. The rules were not timed one by one, and this entry has no figure from real processes.

## A late stop

A [suspicion](bugs/disputed-prompt-cuts-the-answer.md#a-lead-that-remains) was right: the report of a stopped job can cross a new request for a slot, and the leader's answer to it
stopped the new job on the same worker. A test now shows that. The leader no longer declines a job while it awaits an offer of that registry, since a job that remains reports again.

## The quarantines at the peak

That race was not their cause. Of one run's 2,089 quarantines for `no_progress`, 1,057 were repetitions: about 230 workers went from 4 s to as much as 256 s, and the workload hangs about 190.
The doubling works as designed. About 800 other workers had one quarantine of 2 s, which costs the fleet 0.01% of its time, so we added no limit on their share. Such a limit would also
return hung workers to service during a mass loss.

The harm was elsewhere. An idle hung worker looks healthy and empty, so after each quarantine it attracted the next job, which could be a handoff. A worker is now **on probation** until it has completed
an answer for each quarantine, and meanwhile gets only new streams while any other worker is eligible. Its next failure then delays a first token, and stalls nobody.
In one simulated storm of 257 streams, the p99 was 1.29 s before and 0.96 s after, with other changes too. Five streams exceeded 0.9 s in both, so that is no proof.
