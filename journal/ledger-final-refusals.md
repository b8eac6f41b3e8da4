# A refusal of the ledger is final

## The problem
A client repeats its operations at a second service after 0.4 s of silence. The first service, once it resumes, applies
the copies that it holds. That is harmless for an operation that left a row. A refusal left none: a refund got 402, credits
became available, and the copy then took them. The same held for a payout, for a deposit to a wallet that was created
later, and for the refund of a receipt that settled later. A copy of `wallet limit` overwrote a newer limit.

## Options
| Option | Verdict |
|---|---|
| A deadline in each operation | Depends on clocks, and a pause can fall between the check and the commit. |
| One active service, fenced by an epoch | Two services may write at once by design, and a client can fail over while others stay. |
| Store each answer under a random id of the call | Stops the copies of one call. After a 503, the caller's second call can get 402 and the first still apply. |
| Store every refusal under the transfer's id | Wrong for a deposit: a payment that arrives before its wallet would be lost for good. A receipt's refund has no other id to use. |
| **A fence for each subject** | Chosen |

## The design
A refusal, or a change of a limit, raises the number of its subject, such as one deposit id. An operation with a lower
`attempt` is answered with the current number, and a client whose caller still waits repeats it with that. Nobody waits for a
copy, so it ends there. The common case has no row and no further round trip.

A request can also wait unread in a paused router, where it is the same as a new one. For a deposit or a revocation, applying it
is what the caller wanted. For a debit it is not: after a 402 the operator sends no money, and the volunteer would lose the
credits. So a refund, payout or clawback has only attempt 0, and stays refused for its id and amount. The cost is that a
caller who tries again later needs a new id; before, the id stayed free.
