# A caller without a receipt pays nothing

## Problem

A router knows only that the other end of its TCP connection has acknowledged a byte. If that is a proxy, the caller may have got
nothing. With 40 ms in each direction, 46 of 120 aborted calls paid for tokens that they never saw
([limits-2](bugs/limits-2-abort-before-receipt.md)). The router sees the same packets whether or not the proxy passed them on, so
only the client can say, and it can lie.

## Options

| Option | Outcome |
|---|---|
| Detect the close faster | It narrows the window and never closes it. |
| Charge only after the client confirms its receipt | Not built. No OpenAI SDK would confirm. |
| Refund every token beyond the highest offset that was written to a reader | A prototype closed limits-2 and [unread-5](bugs/unread-5-pause-is-billed.md) with it in the simulator. It kept that offset in the leader's memory. Rejected: an ordinary disconnect would no longer cost the journaled count, and would use up the budget of an honest wallet. |
| Discard the tokens, as for a non-streaming answer | They have been sent, so a liar would have them for free without any limit. |
| **Refund the whole charge if the caller reports its close by key** | Chosen. Only a caller without a receipt needs that route, so no client changed. |

The charge stays the journaled count, the tokens stay readable and the worker keeps its pay. The refund comes from the wallet's
budget for retries, so a liar gains at most 4,096 credits plus 2% of its deposits. A test reads seven answers of 1,000 tokens, reports
each as lost, and pays exactly the rest.

## Where the fact is stored

The report is a close, and what revokes a close also revokes the refund: a retry that continues the stream has the receipt. So it is a
state of the [close table](caller-state-machine.md), and the `UNREAD` that has the close has it too. The report is answered only after
that record has committed. `END` then stores the decision, and any leader settles by it.

Deriving the refund from the last `UNREAD` would have saved the field in `END`. But a repeat that collects a complete non-streaming
answer proposes `END` before the `UNREAD` that revokes the close, and would have got the answer for free.

While another verified reader is attached, the report has no effect, because somebody has the receipt.

## Reports after the end

The first design had only those two records. It missed the commonest case: a short answer is settled long before its caller
times out, and our transports wait a further 10 s for a retry. Nothing can follow `END` in the journal, so the router sends the
refund to the ledger, which makes it once for each receipt. Between `END` and the settlement it tries for 1.75 s, and then answers 503.

After `END` nothing could revoke the refund, while a repeat still gets the answer. So only a report with `Nobleflow-Attempt`
counts then, which says that no attempt follows. The JavaScript transport's immediate report lacks it, and its final one has it.

## Cost

- The operator pays the worker for a refunded answer.
- A report for an ended stream costs one more write in the ledger. Other requests cost nothing more.
- A wallet whose budget is used up pays as before. So does a client that sends no report, or one that arrives after the stream's retention.
- A `background` stream that runs ignores a close, so it is not refunded.
