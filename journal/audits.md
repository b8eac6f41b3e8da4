# Audits: the sample, the verdicts and their money

[The manual](../docs/audits.md) describes the result. [Calibration](../docs/audit-calibration.md) has the margins and their figures on a real model.

## The problem

Routers have neither the weights nor a tokenizer, so a worker that wrote garbage or stopped early was paid ([open-8](bugs/open-8-lying-workers.md)). An earlier
experiment showed that one prefill of an answer exposes such lies, if the worker samples with a seed. Around that scorer, five things had to hold: no worker can predict
the sample, no stream waits for an audit, no crash loses or doubles a refund, lying does not pay, and a prompt lives no longer than its answer.

## Where the sample is decided and kept

| Option | Why not |
|---|---|
| The leader pushes the stream to the auditor before SETTLED. | A slow auditor delays settlements, or the leader needs a queue that survives its crash. The auditor then stores prompts, and must follow deletions. |
| Each router lists its sampled archive items, and the auditor polls all of them. | Routers would have to learn which workers are new or suspended. The auditor needs cursors for every process, and a database for pooled margins and strikes. Payouts would depend on that database. |
| The auditor scans the ledger's receipts, and picks by a keyed hash. | The prompt is gone by then, unless every prompt is kept. A receipt names only the payee, not the replaced workers. |
| **The ledger decides in the settlement.** | Chosen. |

`Settle` carries the stream's workers and the router's random draw. The ledger adds the sample to each worker's row in the same transaction, and its answer tells the leader to keep
the prompt in the archive item, through SETTLED. That adds no message and no round trip. A new leader repeats the settlement and gets the same answer, because the auditor does not
score a stream before SETTLED has committed. The archive already expires and deletes items on all three routers, so the prompt needs no rules of its own.

The auditor has no state. A verdict removes its sample, so a repeated verdict does nothing. The sample that convicts stays until all transfers are done, and those have ids from their
receipts. A stream that settles after the conviction becomes a sample, so a leader that was down during the reversal cannot leave the liar any pay.

The plan was a keyed hash of the receipt. A draw from the kernel's generator at the request, journaled in OPEN, is as unpredictable, and has no key to distribute or rotate.

## What confirms a failure

The plan was to audit a suspended worker's retained streams. But only sampled streams keep their prompts. Keeping all would store every prompt for ten minutes instead of 30 s.

- **Scoring the same answer again** only finds a fault of the auditor. It repeats a statistical false positive exactly.
- **A reserve sample**, the answer after each sampled one, exists only if the worker finishes it before the verdict. Then that worker almost always has an open stream too. It was not built.
- **Open streams** are the second evidence. They are sampled because they settle during the suspension, and the worker wrote them before it knew.

A worker without an open stream returns after the suspension, on probation. It knows that, and may behave. So the failure stands, and all pay stays withheld, for 30 passes, of which 20
are random. A liar that uses this gets about 100 lies paid for 2,000 honest answers. A failure that never expired would convict honest workers in the end: at a false-positive rate
of 1e-4 and 110 audits a day, a worker fails about every three months. These figures are computed.

A conviction is a suspension without an end, not a revocation. A revocation cannot be undone, and wrong limits can convict many honest workers. Suspensions travel in the revocation log, as numbered
entries, so routers store, merge and enforce them with the code that existed.

## Payouts

The plan withheld a worker's last 500 answers. A liar would get through those unaudited with a probability of 0.7%, and always while the auditor is down. Releasing pay by passes
instead fails safe, and needs no list of answers: each sample notes the worker's earnings so far, and the fifth later pass releases that much. A volunteer who leaves gets no later
passes, so a week without answers releases the rest. A trusted worker can use that to be paid for a few dozen lies a week, if none of them is drawn.

## Earlier workers

A worker of an earlier release ignores `is_auditable`, and would fail every audit. Treating it as unauditable would let any liar claim to be one. So an audited model's pool refuses it.
Routers reload their models at different times, so the registry also closes such a worker's connection when an auditable job reaches it.

## Results

`nobleflow bench workloads/lying-workers.toml --scale 0.02 --tls` has 600 workers, of which 12 write garbage and 12 stop early, at a ratio of 1%. Workers are dropped, a router
crashes, and the auditor is killed every 17 s. The last row added a crash of a PostgreSQL node, killed the auditor every 6 s, and ran for 60 s. Each run had no violation, so no honest worker was suspended or lost a credit.

| Run | Streams | Liars convicted | Their earnings | Clawed back | Refunded streams |
|---|---|---|---|---|---|
| Seed 2203, one sample at a time | 8,567 | 24 of 24 | 73,002 | 73,002 | 234 |
| Seed 2203 | 8,567 | 24 of 24 | 11,720 | 11,720 | 101 |
| Seed 2204 | 8,790 | 24 of 24 | 11,718 | 11,718 | 87 |
| Seed 2206, on a busier machine | 8,676 | 24 of 24 | 15,191 | 15,191 | 81 |
| Seed 2205, with the ledger's crash | 4,199 | 24 of 24 | 11,012 | 11,012 | 86 |

These liars lie from their first answer, so probation catches them. A trusted worker that turns is only in the tests.

[The manual](../docs/audits.md#cost) has the costs. A difference under 1% of the routers' CPU is below the spread of whole runs, so its parts were measured instead. The seed takes 3 µs for a prompt
of 4.5 KB, and the 155 bytecodes at most about 15 µs (estimated). One read in a hundred streams adds 19 µs. That is 0.4% of the 8,800 µs that an answer of 600 tokens costs. In three alternating runs, the ledger took
69, 80 and 77 µs for a stream without audits, and 94, 95 and 96 µs with them. With 30,000 workers on probation and no auditor, it took 145 µs. An index of the workers with samples would shorten
the polls, which read all workers' rows.

## What was wrong at first

Models that tested the audits found the last five.

| Wrong guess | How it showed | Now |
|---|---|---|
| One sample at a time is enough, because scoring dominates. | A sample waits 50 ms for the routers and the ledger. With the simulated scorer, the auditor did 20 a second and ended 210 s after the streams. Liars earned six times as much meanwhile. | It audits 16 workers at once, or two if the scorer is slow. |
| A failure on an uncalibrated model can count as a pass. | By reading: a liar could switch to such a model to release its pay. | It only shortens the probation. |
| The streams since the last pass are those with a later date. | After a step of the ledger's clock, a conviction reversed streams from before that pass. It would also miss a long stream that settled after it. | Each receipt stores its position among its payee's settlements. The date only bounds the search. |
| A week is a difference of dates. | A step of 300 days released withheld pay, and three clawbacks were then refused. | It is the ledger's running time. |
| Every refusal in a stream that ends as `invalid_prompt` is its worker's claim. | After `context_tokens` was lowered, the registry refused prompts in the workers' names, and four of four honest workers were convicted. A costly grammar's `invalid_request` counted too. | Only a worker's own `invalid_prompt` is audited. |
| A counter can number a worker's suspensions. | A restored ledger reused a number that routers held as reinstated, so a convicted worker kept serving. A pardon did not reach a suspension that the restore had lost. | The numbers start from the date, the highest one applies, and every failure and pardon publishes one. |
| Every model with samples has an auditor. | Twelve samples of a removed model kept a worker from being sampled again. | The limits are for each model, and any auditor skips a sample after an hour. |
