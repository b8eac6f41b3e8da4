# Billing: nothing is charged for what never arrived

## Problem

"Delivered" meant "journaled while a reader was attached". Three kinds of caller are attached and have received nothing:

| Case, on a running cluster | Result before |
|---|---|
| A non-streaming request times out after 1 s and is repeated without a key | 100 tokens received, 144 charged; through a router kill, 200 and 274 |
| A keyless request gets 503 in a ledger outage, and the leader then changes | Charged in full if `background`, otherwise left reserved. That the caller lacked the receipt was known only in the leader's memory. |
| A Stop button closes a Chat Completions stream | The reservation, which can be the whole wallet, stayed locked for the 5 minutes of the resume window |

## Non-streaming answers

| Option | Outcome |
|---|---|
| Journal the tokens only with `END`, or with a replacement's `ASSIGN` | Not built. It is a second path for tokens beside the batched one, a takeover must fetch the whole answer from the worker again, and a caller who leaves after a handoff still pays for the prefix. |
| Derive a key for every keyless request, so that a repeat attaches | Not built. It does nothing for a caller who never repeats, and it cannot tell a repeat from a deliberate second request. |
| **Journal as usual; an `END` other than `stop` or `length` discards the tokens** | Chosen. It is one rule of the state machine, so every member agrees, and the stream that remains has no tokens: delivered, journaled and charged are still one number. |

If another request streams the same answer, `ACKNOWLEDGE` commits before it sees a token, and the usual rules apply.
Without that wait, a takeover and a cancel could discard tokens that a client holds.

**The last step cannot be atomic.** The charge is fixed by a write to the followers, and delivery by a write to the
client. The leader first waits until every token is committed and a reader holds them all. What remains is the order of
the two writes. In the simulator, a router was killed at 15 instants 1 ms apart around the response:

| The response is sent | Paid without an answer | Answer without a charge |
|---|---|---|
| When `END` has committed | 3 of 15, the duration of a commit | 0 |
| **In the flush that sends `END` to the followers** | 0 | 0 |

A killed process's last writes still leave its kernel, and one follower with the entry is enough. The window of the
second order is the time between two socket writes, plus one tick if the leader is cut off at that moment. Its failure
is the better one too: the caller has a free answer. This is the only place where a leader acts before a commit. The
text itself is committed, so no token is sent that is not journaled. It costs a non-streaming answer one tick.

A retry needs no special case. Its first attempt either is still open and shares the key, or is free.

The price is that a caller can occupy a worker for nothing by leaving before the end, and that worker earns nothing.
[The wallet's share](admission.md) bounds the harm to others.

## Requests without a receipt

Only the leader that holds a request's prompt can accept it, and only while its client is connected. Any other outcome
withdraws the reservation, so a 503 leaves nothing behind, whoever leads afterwards.

That leaves a crash between the commit of `ACCEPT` and the receipt's write. A foreground stream has no reader then and
costs nothing. A background stream now runs only after `ACKNOWLEDGE`, which leaves in the same flush as the receipt. If it is
lost, the first request that presents the receipt takes its place.

| Evidence that the receipt is out | Why not |
|---|---|
| The first token | A takeover during a long prefill would pause a stream whose client has the receipt and will not ask for minutes. It is still accepted, for streams that journal format 1 stored. |
| None: cancel after 5 s at a new leader | A client that has the receipt is promised the whole resume window. |

So a stream for which it is unknown keeps its reservation until the window ends, and is then free.

## Closing as a cancel

OpenAI's clients have no other way to stop an answer. A close cancels after 2 s, unless the stream has another reader
by then, so the documented resume loop keeps working. Only the client's own FIN or reset counts. A half-open connection
and a dead router are faults, after which the client has the whole window. A non-streaming request without any key is
cancelled at once, because nobody can ever return to it.

The independent check then pressed Stop and Regenerate within those 2 s, and got the 402 again. Cancelling at once
would have broken the resume loop, and still raced with the settlement. A 429 would not help a client without retries.
So a keyless OpenAI request that only open reservations block rereads the wallet every 0.2 s for 2.75 s, at most four
per wallet and process. The cost is a slower 402 for a wallet whose credits are really in use.

The 2 s are not journaled. A takeover inside them leaves the stream to the resume window, which delays the release of
credits and charges nothing more.
