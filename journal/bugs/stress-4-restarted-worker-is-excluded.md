# stress-4: a stream with a reader was interrupted beside its own restarted, idle worker

Status: fixed

**Found by** an independent stress tester (a model). It is the half of streams-7 that was left open on purpose.

**How it showed.** A model's only worker restarted in 3 s. It served new requests at once, but its old stream ended as
`no_replacement` 10 s after the loss. With 20 models of three workers and a restart every 2.5 s, 13 of 285 streams were interrupted.

**Cause.** The search excluded the last worker after every loss but a preemption. The earlier attempt to change that was
dropped because the checkers called such a worker replaced. That was the wrong side to trust: a worker is replaced when
another continues, and the checkers had copied the product's special case instead of that rule.

**Rule.** The last worker is one more failed attempt. It is excluded while the search finds others, and tried again once the search is
exhausted. The leader does not need to know how the job ended, because a registry offers no worker that still has a job of that stream.
So one rule covers an exit, a silent power loss with a return at another router, and a restart together with its router.

| Option | Result |
|---|---|
| Allow it only if its job was reported `lost` | Not built. After a power loss the old registry reports that only after 10 s, when the search ends. |
| Allow it at once | Not built. A worker that has just failed is a worse choice than any other. |
| **Allow it when no other is free** | 27 of 27 combinations of fault, router and downtime continue. None did before. |
| Also allow workers that another has replaced | Rejected. Promise 4 says that their output reaches no client and that they earn nothing. |

**Bounds.** Each acceptance restarts the 10 s, so a worker that accepts and drops a stream could keep it open forever. It
gets three epochs at one offset, counted from the journal so that a new leader agrees. Invalid output excludes it at once. A back end
that crashes during an answer is excused once, as it already was without a reader, because every restart of a back end is reported as harm.
A crash before the first token is not excused: the prompt is then the likelier cause.

**Pay.** Consecutive epochs of one worker are paid together, as after a preemption. The three checkers now merge them whatever the cause.
They still reject a worker that returns after another, and a payment for only the last of such epochs.

**Test.** `test_only_worker_continues_its_stream_after_a_restart`, in the simulator and on real processes, and its neighbors in
`tests/simulation/scheduling/test_correct_workers.py`.

**Cost.** A crashing prompt can crash a model's only free worker twice instead of once.
