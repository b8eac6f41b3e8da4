# The whole-cluster simulator

## Problem

The rules are spread over three roles and two fences, and the interesting interleavings last a few milliseconds. A test
with real processes takes seconds and hits one ordering. We wanted millions of orderings, each reproducible.

## The first version

`tests/simulation/cluster/` ran the production `RouterCore`, `Membership`, journal record format, ledger rules, worker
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

### What it found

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

### What it did not find

| Bug | Found by | Why the simulator missed it |
|---|---|---|
| A connection that closed on arrival broke the next one with its descriptor | The independent check | It is in a library, below the simulated sockets |
| A router that was cut off for 0.8 s cost its workers their pay | The independent check | The simulator checks that pay matches the handoffs, not that each handoff was deserved |
| A worker could extend its own deadlines by overstating the prompt | Reading the code | Its misbehaving workers corrupt runs and `Hello`, not `Accepted` |
| Jobs that every worker refuses made admission turn valid requests away | Reading the code | The random workload has no invalid jobs, and the first regression test used too few |
| A long backlog blocked the event loop | A benchmark | Simulated work takes no time |

## The second version: judged by bytes

Of 18 deliberate defects, 11 passed every unit and simulation test, also all at once: wrong texts, ignored stop strings,
live tokens that were never relayed, a reader's lease that never expired. Simulated clients called the stream service
and looked only at token ids. No process of 400 seeds had more than 7 readers, so none ever batched. And the token path
was about to be replaced, so the new checks could not depend on how it works.

| How clients reach a router | Outcome |
|---|---|
| Call the three encoders from the simulated sink | Not built. It leaves out the handlers, where keyless and non-streaming requests are decided, and it depends on the very interface that was to change. |
| **The production HTTP server on a simulated asyncio loop and transport** | Chosen. The loop has 60 lines. Clients send bytes and parse the answer with h11, a parser that the product does not use. A seed took 0.25 s instead of 0.19 s, with the new checks. |

The data plane then replaced the sinks, the encoders and the flush, and no client or check had to change.
[Development](../tests/README.md#the-cluster-simulator) lists the scenarios and checks. Four choices made them sharp:

- **Thresholds are drawn too.** With the batching threshold at 0 readers, entries of 1 byte and arenas of 2 items, a
  cluster with ten streams takes the paths of a large one. The `busy` scenario, at 3 s a seed, confirms the real values.
- **Faults are logged with their scope,** so a token that no fault can have delayed has a hard deadline. About a quarter
  of all tokens are judged so. A percentile would have passed a relay that is replaced by polling in a few streams.
- **Misbehaviour is a filter on the real agent's frames:** one of nine ways to fail a stream, and up to three ways to
  attract streams or evade detection. The stalls that were left after the first fixes all needed two or three of them together.
- **The server's writes arrive without delay,** so "the caller got nothing" is exact.

Before the fixes of admission and replacement, 28 of 60 `overload` seeds interrupted a stream, 10 of 300 `workers` seeds
broke a promise, and 4 of 60 `faults` seeds charged a caller that had got nothing.

### What it found in the new code

| Rate | Symptom | Cause | Outcome |
|---|---|---|---|
| 1 of 2,000 `workers` seeds | An answer was spliced from two generations of a correct worker. | `Prepare`, `Stop` and `Prepare` were sent within one round trip. The first job's acceptance and early tokens were credited to the second. | A worker gets a receipt again only after it has echoed a later ping. |
| 1 of 1,500 `workers` seeds | A stream stalled for over 45 s beside a free worker. | Its worker reconnected every 1.5 s, and each `Hello` cancelled the replacement before its 1.8 s prefill had ended. | A detached worker leaves its competitors running. |
| 5 of 18,000 `faults` seeds | A worker that was paid was told `fenced`. | It was preempted and chosen again, and took the answer to its first claim for that of its second. | The result names its epoch. |
| 2 of 12,000 `workers` seeds | A correct worker lost its stream, which stalled for 3 to 7 s. | It moved to another router as `ASSIGN` committed its early tokens, so its `Hello` listed the job without an epoch. The leader cannot tell that job from another generation. | The stream now gets another worker at once. That volunteer still loses its pay, and the check allows it. |
| 6 of 12,000 `workers` seeds | A first token took over 30 s beside free workers. | A worker faked a slow prefill. Once its predicted time had passed, no competitor counted as quicker. | A late job is expected to be as late again. |
| 3 of 900 `overload` seeds | A stream was interrupted without any fault. | Its reader left before the first assignment and returned to a full fleet. Only a stream with an epoch counted as having lent its slot. | Such a stream waits for the next free slot too. |
| 1 of 22,680 seeds (`busy` 330028 at 698fe20) | A replacement's token took 0.30 s. | Four live tokens overtook the reader's renewal, and the seed had drawn a backlog part of three. The leader took the reader to be behind and stopped relaying, while the reader had every token and asked for nothing. In production it takes a run of over 128 tokens. | A reader whose request was overtaken so far asks again at once. |

Our checks were wrong about as often as the product. They did not know that early tokens count even if `Assign` never
arrives, which the [history checker](history-checker.md) had wrong too. They forbade replacing a correct worker that a full
batch makes slow, and the free whole answer that a lost `END` can leave.

## The mutation check

Passing seeds say nothing about what a simulator would miss. So `tests/mutation` has 130 defects, chosen by reading
the source. We did not use a tool that mutates every operator: a survivor costs five minutes,
so thousands of mutants would take days of CPU time, and most would be about metrics and tuning.

| Run | Killed | Survived | Other |
|---|---|---|---|
| First, with the simulator above and all unit tests | 89 | 40 | 1 made a test hang |
| After scripted tests for those | 125 | 4 | 1 has a written reason |
| After four more | 129 | 0 | The same one |
| With grouped leases, the run history and journaled absences, 153 mutants | 147 | 4, which then got tests | The same one, and 1 that did not finish before its code was removed |
| After the leader's rewrite, the 82 mutants of the changed files | 80 | 2 were still alive after 10 minutes, and got tests | |
| After snapshots and generations: 41 mutants of the journal, 39 of them new, against its scripted tests alone, and 9 of segments | 39 | 11, which then got tests | |

The random scenarios killed nearly every defect that changes a token or an amount. The first run's survivors were of three kinds:

- **A second mechanism hides the defect.** Every message is repeated until its level holds, so a missing resend or end
  marker costs 0.2 s and breaks no promise. Their tests measure that time.
- **The window is narrow:** a stop string that spans a takeover, or a hold whose worker leaves during a ledger outage.
- **No correct party sends the message,** such as a claim for an open stream or a receipt with a colliding wallet tag.

One survivor was among the original eleven: a remote reader's lease that never expires. The check for it existed, but no fixed
seed lost the router of a stream's only reader early enough. The four survivors of the second run had been killed in the first, by
seeds that had since changed. About 50 mutants still meet a seed first, so expect a few such survivors after any large change.

The reason that is written: a request may take only slots of a lower priority, but the check of the wallet's share refuses
it earlier, so allowing an equal priority changes nothing.

One mutant came to read a field that had been renamed, so any test killed it. The check catches undefined names, but not attributes.

Two mistakes of the runner itself are worth knowing. A run in which the unchanged product failed one seed reported every
mutant as killed, so it now stops there. And a seed that kills a mutant today draws another run after the next commit,
which is why survivors got scripted tests, and why the list of seeds that once failed is gone.
