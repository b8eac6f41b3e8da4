# The whole-cluster simulator

## Problem

The rules are spread over three roles and two fences, and the interesting interleavings last a few milliseconds. A test
with real processes takes seconds and hits one ordering. We wanted millions of orderings, each reproducible.

## Design

`tests/simulation/cluster/` runs the production `RouterCore`, `Membership`, journal record format, ledger rules, worker
agent and generator in one process on simulated time. Peer frames and worker frames pass through the real encoders.

- A seed draws the cluster (3 to 5 routers, one or two processes, each scheduling switch), 4 to 14 clients and up to 16
  faults. Each run uses only 2 to 8 of the 22 kinds of fault, so that the same few interact repeatedly.
- One router per run may lose its disk, any number of times. That is simpler than tracking when the assumption "at
  most one member has lost synced state" holds, and never breaks it. The journal's own simulation does the finer accounting.
- While it runs, every token is checked as a reader gets it: contiguous, the same for all readers, and present on two
  simulated disks. Every ledger operation is followed by the balance invariants.
- After the faults, the cluster must become **completely idle** within 120 s: no reservation, job, claim, reader, open
  segment, used slot or pending count. Then every stream is read again and compared with the workers' jobs and the money.

A seed takes 0.13 to 0.19 s of CPU.

## What it found

The first 2,000 seeds all passed, which made us doubt the simulator and not trust the code. Seven deliberate defects
are now tests that it must catch. One of our first attempts was not caught: a prefix that is one token short repairs
itself, because `Assign` supplies what `Prepare` lacked. That defect now reverses the prefix.

Of the next 118,000 seeds, four failed. None broke a safety check, and all four were caught only by the idle condition.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 1020086 | A stream got keepalives for ever, while its worker had finished. | The leader had missed tokens of a job in its own process. A remote job repeats its state five times a second; a local one reported only changes, because local messages are never lost. But a token can be dropped, or a resend rate-limited, without any message being lost. | A local job that sends no tokens reports twice a second, and a gap requests a resend at once. |
| 1001525, 1087239 | A finished job stayed on its worker after its segment had closed. | The same missing report. | The same. |
| 1037101 | A stream waited for ever on a "healthy" worker that had no job. | A delayed duplicate of a slot request held a new slot on the assigned worker, and the leader adopted that empty slot as the job. | Only a job that the worker accepted can be adopted. |

**The wrong guess** was that the local path is a safe special case of the remote one. It was the only part that was not
level-triggered, and three of the four failures were there.

With those fixed, one of 96,000 more seeds failed (2014459). On a slow disk, the search for a first worker had begun
0.6 s before `ACCEPT` committed, so the client saw the interruption 9.6 s after its receipt. The 10 s now count from the commit.

Two of the next 102,000 failed because the check was wrong: it expected keepalives for a client that had stopped reading.
Then 220,000 passed, and one of the next 110,000 (12665555) left a job on a worker. The router had sent `Prepare`, `Stop` and
`Prepare` for one receipt, and took the refusal of the first for a refusal of the second. It now follows every refusal with `Stop`.

## What it did not find

| Bug | Found by | Why the simulator missed it |
|---|---|---|
| A connection that closed on arrival broke the next one with its descriptor | The independent check | It is in a library, below the simulated sockets |
| A router that was cut off for 0.8 s cost its workers their pay | The independent check | The simulator checks that pay matches the handoffs, not that each handoff was deserved |
| A worker could extend its own deadlines by overstating the prompt | Reading the code | Its misbehaving workers corrupt runs and `Hello`, not `Accepted` |
| Jobs that every worker refuses made admission turn valid requests away | Reading the code | The random workload has no invalid jobs, and the first regression test used too few |
| A long backlog blocked the event loop | A benchmark | Simulated work takes no time |
