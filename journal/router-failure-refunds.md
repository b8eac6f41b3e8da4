# Refunds for losses that the routers see

## The problem

Every automatic refund rested on the client: a retry's header or a close report. So all of them used the wallet's [budget](retry-refunds.md#the-budget), and a caller that did not retry stayed charged.
Two cases need no such trust. In one, a router itself answers a keyless caller with 503 after the stream could be charged ([recording-3](bugs/recording-3-isolated-router-drops-retries.md)).
In the other, the leader fails between the END of a non-streaming answer and its settlement, which is exactly when the response is written.

## The design

**The caller's router** knows that it sent no receipt. It repeats `RefundUndelivered` until the receipt has settled. It does not ask the stream's leader whether END has committed, because it cannot reach one,
and the ledger refunds only what was charged. A caller with a key is left alone, since its repeat fetches the answer.

**A new leader** that inherits such an END cannot know whether the response left. So it refunds nothing, and only marks the receipt. A retry or a report then needs no budget.

## What a client can cause

A refund without a budget must not be available at will. The first idea was to refund after every failure of a keyless reader. But a client can list its receipts, read the answer through a second reader,
and have the leader refuse the first one. The second also accepted a timeout after the client's proof, which [a client can time](bugs/refunds-1-late-proof-skips-budget.md). So only a reader that no member answers skips the budget. A user can still read an answer
for free if a real partition or takeover meets its end.

## What remains

- The router keeps these refunds, and the records of refused retries, in memory. If it stops before it reaches the ledger again, they are lost. A retry at another router still refunds.
- If the old leader had settled before it failed, the new one's mark is a repeat and changes nothing. The response had been written a ledger's round trip earlier.
- Until cluster version 3 these refunds use the budget, because the audit of 0.6.0 would otherwise report them after a turn back.
