# Workers across partitions

## Problem
A leader asks only the pools that it reaches. So a stream ended as `no_replacement` beside an idle worker behind a cut link or a partition, and a leader waited 3 s for a worker
that had stayed on the other side. Six bugs came from that: interruptions-1, minority-1, partitions-2, regressions-2, regressions-5 and split-1.

Each earlier fix let one router guess what the other side needs, from the number of routers, the ledger or its own streams. No guess can be right: two tests differ only in
which side loses a worker, and the router with the idle worker sees the same in both.

## The rule
A worker that writes for a reader stays on its side. Any other goes to a side that says that it needs the worker.

Workers reach both sides, so they carry the question. A router sends `inquire`, and the worker opens a second connection to the unreachable router, with the first one untouched.
The target answers `move_here` in four cases:

| The target's side | Replaces the guess of |
|---|---|
| Has a search that this worker could serve. Searches announce their demand while a router is out of reach. | minority-1, partitions-2 |
| Has the ledger, and the worker's side does not | minority-1, partitions-2 |
| Leads one of the worker's jobs, which has a reader | regressions-5 |
| Reaches the leaders of all jobs of a guest whose last move is not known to have succeeded | regressions-2 |

A worker that must stay says so in the same frame, and the leader stops waiting for it (split-1). Behind a single cut link the demand arrives by gossip, so a plain `move` suffices,
also for a busy worker and for one of 0.6.0. A busy one goes to a third router, because its jobs may be led from the one that it leaves.

## Options
Only the chosen one was built. The others were rejected by reading, or by the measurements that they name.

| Option | Why not |
|---|---|
| Stop the 10 s while a router is unreachable | The stream stalls beside the idle worker. A dead router would postpone every interruption until it is retired. |
| Send all idle workers to the ledger's side | It is the rule before minority-1, which interrupted the minority's streams. It does nothing if both sides or neither has the ledger. |
| Let workers visit both sides in turn | That is routes-1: 23 reconnections in 20 s. It would also run whenever a router is only down. |
| Forward job messages around a cut link | It helps in no full partition, and adds a relay to the token path. |
| Report a job as lost before moving its worker | [Measured earlier](split-stalls.md#options): it cost 41 needless handoffs when one router was cut off. |
| Repeat the guest's announcement | It multiplies the announcements of a whole fleet's move, and only makes a loss less likely. |
| Pause the 10 s while a busy worker beyond the partition says that it has a slot | Any worker could forge that, and keep a stream from ending. |
| Connect a worker to both sides at once | It would fix [split-2](bugs/split-2-worker-serves-one-side.md). Two registries would then grant the same slots, so it needs a new worker protocol. |

## Results
Real processes on one loaded machine, with partitions by nftables.

| Case | Before | After |
|---|---|---|
| The only idle worker is behind a cut link | Interrupted, 1 of 1 | A stall of 1.9 s, 1 run |
| The only idle worker is on the other side, in each direction | Interrupted, 2 of 2 | The stream continues |
| Two of four routers have the only worker, and no ledger | No new stream on the other side for 25 s | Tokens 3.3 s after the partition, for a request at 3 s |
| The only worker has an unread stream on each side, and they are resumed in turn | Interrupted at the first resume on the other side | Stalls of 0.76 to 0.89 s, 3 resumes |
| A worker has a reader on each side: the longer stall | 3.01 and 3.04 s | 0.65 to 0.70 s, 4 runs |

The benchmark `router-stalls` was not run again.

## Costs
- While a router is down and not retired, each process has one free worker of each kind dial it: twice a second for 10 s, and then every 2 s. Its CPU time was not measured.
- The side without the ledger keeps [three idle workers for each stream](bugs/inquiries-2-minority-loses-its-idle-workers.md) in each process. A further handoff there waits for an inquiry.
- A worker with readers on both sides loses the other side's streams after about 1 s instead of 3 s, so a shorter partition now costs it that pay.
- Inquiries need cluster version 3 and a worker of 0.7.0. For other workers the earlier rule remains: routers that reach neither the ledger nor most routers, and have no stream, send them away.
  It now includes exactly half of the routers.

## What went wrong
- A new leader protected the slot of an unread stream for 3 s, as if its reader were reconnecting. The worker therefore looked busy, and was kept from streams that had readers.
  A slot that the journal shows as lent now stays lent.
- The first version reported an absence as soon as one job decided to stay. Another job could still move the worker in the same pass. Reports now follow the pass.
- In a one-way partition, one side hears the other and calls it alive, but gets none of its announcements. The new scenario `partitions` found that with seed 5.
  Such a router keeps introducing itself, which now starts a probe.

## The simulator
Its check of interruptions excused everything within 10 s of any router's fault. It now looks at each search that is about to expire, and excuses only a busy worker during a partition.
