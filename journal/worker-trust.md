# What a router believes of a worker

## Problem

Outside tests of release 0.2.0 found that valid frames could crash a router, buy prompts or cut an answer, and that
correct workers were blamed for what a prompt or a router had caused. The first table's cases are in
`tests/integration/test_worker_claims.py` or the simulator, and each of the former fails without its fix.

| Input | Before | Rule now |
|---|---|---|
| A prefill that ends before its predicted start, or 3,000 samples of no duration | The speed became negative or zero, and the process stopped | Every estimate has a range. A job's positions in one batch are one sample. |
| 256 invented jobs and ten reports of prefill items | Other streams stalled for over 20 s | A job that no leader has confirmed scans no queue and sends no report for its progress. |
| A prompt of 130,004 tokens with `max_tokens=5000` | 5,000 tokens, past the context | The writer closes at the context's end. |
| A short prompt reported as 4,094 of 4,096 tokens | `length` after 2 tokens, paid | A second worker counts the prompt. |
| A prompt that makes the model write only control tokens | Both correct workers quarantined | No blame until another worker disproves it. |
| A router that receives nothing | Its workers replaced and unpaid | Silence counts only from a router that has heard a peer since. |
| A replacement reconnects between its early tokens and `Assign` | Replaced and unpaid | It keeps its epoch. |
| A standby of a new model under the old name | Garbage, as `done` | Pools are keyed by name, vocabulary and fingerprint. |

## A declaration buys no prompts

| Input | Before | Rule now |
|---|---|---|
| 64 slots in a fleet of 30 | 29% of the answers | The credential bounds the slots (8 by default). A worker starts with half, and gains one with each answer. |
| 64 standby slots, and no stream served | 150 of 150 long prompts | Four standbys at first, and three more for each completed answer. |
| Three idle workers reconnect every 8 s | The loss alarm stayed on | A loss counts only for a worker that has had a job or 30 s of connection, once in 10 minutes. |

The bound alone was not enough on paper. The cost of a slot was divided by the declared count, so even 8 slots made a worker the
cheapest, and a quiet pool gives every prompt to its cheapest worker. Slots beyond the pool's median now lower no cost, and a
worker's share of the pool's recent prompts raises it. A process keeps this history in memory, by worker id. A worker that visited
every process got the starting allowance at each, until they [shared it](shared-limits.md).

A declared decode speed still won prompts, because the first measurement was averaged with it. Its test passed only by its seed: over
eight seeds, one liar among 30 workers got 13 to 25 of 300 prompts. That mean now starts no lower than the pool's median or the
measurement, and the liar gets 10 to 15.

## Blank output is never charged

The allowance of eight tokens that render nothing was journaled as it came. If every worker wrote only such tokens, the user paid for
them and the last worker earned its own. One worker could do the same alone, with five control tokens and `stop`, or a small `max_tokens`.

| Option | Why it lost or won |
|---|---|
| Mark the `END` of an agreed blank answer as unpaid | The user still pays, the lone worker still earns, and every checker of promise 4 needs an exemption. |
| Charge only tokens that render text | The charge would no longer be the delivered token count. |
| Keep the leading tokens in the writer's row | Nine more fields in every row, for a rare case. |
| **Accept nothing of an epoch until a run has text** | The next run finds a gap, and the registry sends all again from its recent runs. No record or checker changes. |

An answer that really begins with control tokens gets its first text up to one resend later, about 0.15 s. Blank output that fills
`max_tokens` counts as an empty answer, on which four workers must agree.

## Options that lost

- **A tighter bound on the prompt's length.** A byte per token is all that a router can prove, so a prompt of 4,000 bytes could still be
  called full. The second worker only has to accept; it gets no epoch, so a correct first worker keeps its pay.
- **Two workers end an answer of control tokens.** The random scenarios found two misbehaving workers that cut an answer beside free correct
  ones. With four, the audit's twelve did. It now takes every worker of the model, or 32, and the allowance of such tokens is not renewed for each.
- **A hard limit on slots.** The audit then saw streams interrupted beside a correct worker that had declared 12 and was allowed 4. An
  accepted stream that finds no other slot may now take a declared one.
- **A new epoch for the reconnected replacement,** or the same epoch with a longer prefix. Both need no proof that its job wrote the
  early tokens, but repeat a prefill and discard tokens that were delivered. A second generation for the same prefix needs a deposed leader to
  stop the job and prepare it again, so a leader that has not heard a follower for 0.2 s no longer stops such a job.
- **Noticing an inbound partition sooner.** The router did notice after 0.35 s, but by then TCP had stopped sending for lack of
  acknowledgements, so its report of silence arrived and the retraction did not. (This is inferred from the timing; we took no packet trace.)

## Timeouts

In a run of the peak, 312 correct workers were quarantined before any router fault, and 4,000 in the 25 s after one, while routers were
saturated. A leader cannot tell a slow worker from a slow path, so it now reports a timeout to the worker's registry. That starts a
quarantine only for a second timeout without a completed answer between, and only while at most a tenth of its workers are unusable.
