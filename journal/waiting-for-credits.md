# Answers that wait for credits

## Problem
An answer without `max_tokens` in a wallet with few credits [reserves in steps](prices-and-limits.md#requests-without-max_tokens), and a refused step ended it as `length`. In a recording of release 0.6.0 by an independent
test (run by a model), that cut 709 of 26,795 answers whose credits other streams had only reserved. The first version had waited for 2.75 s, and that was removed because the simulator reported the stall.
That was the wrong choice: a stall costs time, and the cut is a wrong answer.

Waiting alone deadlocks. Two answers at the end of their reservations would each wait for the other's credits, although both have spent theirs.

## Options
Only the chosen one was built.

| Option | Verdict |
|---|---|
| A distinct reason for the end | The answer is still cut, and OpenAI's APIs have no such reason. |
| Wait for a fixed time | A stream with a large `max_tokens` holds its credits for minutes, so any timeout cuts answers. Every really empty wallet would wait that long too. |
| Wait only for streams with `max_tokens` | A partial reservation also releases most of its credits when its answer stops. |
| Take credits from another reservation | The ledger would have to ask that stream's leader. |
| **The ledger marks the exhausted reservations** | Chosen. |

A leader says in its extension that the answer has used all its tokens. The ledger marks that receipt, and adds its credits to a sum in the wallet and in the key. The answer may wait if the balance and the budget,
less those sums, pay for its next token. So the last answer to become exhausted ends, and then all the others do. Growth or a settlement removes the mark, and a delayed copy for a smaller size sets none.

A service of 0.6.0 would drop the sums when it rewrites a row, so leaders send the mark only from cluster version 3 on.

## Which credits count as spent
The first version marked every exhausted reservation, on the wrong guess that generated tokens are always charged ([credits-1](bugs/credits-1-discarded-answer-counts-as-spent.md)).

| Option | Verdict |
|---|---|
| Never mark a buffered answer | Two of them would wait for each other without end. |
| Remove the mark when a buffered answer loses its reader | Necessary, but a half-open caller is noticed only after 5 s, and a streaming answer can be refunded too. |
| **Mark only an answer that waits with a paying caller, and keep a second sum for buffered ones** | Chosen. Only buffered answers count that sum, so they end first. The refused one has no mark, so the others wait for its settlement. |

Among answers of one kind that all wait with their callers, one must end first. If another's caller then leaves before the next periodic round, or is half-open already, that first answer was cut for credits that return.
Two such states look the same until after the decision. The same holds for a refund after a settlement. A mark also stays while its stream has no leader, or if a delayed copy of its operation follows the removal.

## Cost
- Three rows have one more field, of one byte each while it is unset.
- A waiting answer keeps its worker's slot, and repeats its extension in each periodic round. A paused one no longer does.
- A reservation that nobody settles, as after a restore, lets an answer wait until `ledger release`. Its caller can cancel it.
- A refusal is final only if the request was sent with the reservation used up, which can add one round before `length`.

`benchmarks.ledger_batches --workloads limited --operations 12000` on three cores of a busy machine, in three alternating runs before and after that commit, which also has the fixes of keys' limits:

| Batch size | µs of CPU for each operation before | After |
|---|---|---|
| 10 | 237, 256, 297 | 266, 293, 306 |
| 400 | 38, 48, 53 | 36, 50, 51 |

Large batches show no change. Small ones were 3 to 14% slower in each pair, but all runs grew slower in turn, and the later commit always ran second.
