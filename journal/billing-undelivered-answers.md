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
| **When `END` has committed** | 3 of 15, the duration of a commit | 0 |
| In the flush that sends `END` to the followers | 0 | 0 |

The second order was chosen first, **and that was wrong**. The experiment only killed the router, whose last writes still
leave its kernel. A leader that is cut off keeps acting until it notices, and its `END` is then lost. The caller had
`completed`, later reads said `cancelled`, `previous_response_id` continued from an empty turn, and the worker was not paid.
The simulator found this, and its check was given an exemption. Now the response waits for the commit. What remains is
a charge for an answer that is stored and that a repeat with its key gets, in place of two answers for one receipt.

A retry needs no special case. Its first attempt either is still open and shares the key, or is free.

The price is that a caller can occupy a worker for nothing by leaving before the end, and that worker earns nothing.
[The wallet's share](admission.md) bounds the harm to others, and a [limit on unpaid work](bugs/known-13-unpaid-work.md) its repetition.

## Requests without a receipt

Only the leader that holds a request's prompt can accept it, and only while its client is connected. Any other outcome
withdraws the reservation, so a 503 leaves nothing behind, whoever leads afterwards.

That leaves a crash between the commit of `ACCEPT` and the receipt's write. A foreground stream has no reader then and
costs nothing. A background stream now runs only after `ACKNOWLEDGE`, and its receipt is sent when that has committed. At first
the two left in one flush, and a leader that was cut off then answered `queued` for a stream that never ran. If the caller
has left when `ACKNOWLEDGE` commits, an `UNREAD` revokes it. Running from `ACCEPT` on would save the round. But `ACCEPT`
can be proposed seconds after the last commit, behind a slow ledger, while `ACKNOWLEDGE` directly follows a commit, so far
fewer faults can charge a caller that got 503.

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
So an OpenAI request that only open reservations block rereads the wallet every 0.2 s for 2.75 s, at most four
per wallet and process. The cost is a slower 402 for a wallet whose credits are really in use.

The 2 s are not journaled. A takeover inside them leaves the stream to the resume window, which delays the release of
credits and charges nothing more.

## A paused router

A new leader cancels a keyless non-streaming request whose caller does not attach in 3 s. If the caller's router was only
paused, it then reported that end: 409, or 200 with no text. Such a caller has no receipt and so cannot have cancelled, and a
repeat starts a new stream, so it now gets 503. Waiting for the whole resume window would deliver the answer, but after a
real crash it locks the credits that the caller's repeat needs. A router also leaves its own pause out of a request's
4 s, because the stream may have run meanwhile.

## A search that arrives late

A router that is cut off searches for the new leader, and then answers 503. TCP delivers those searches when the partition
heals. The new leader took one for the caller, and ran and charged a background request in 3 of 3 runs. A remote reader now
causes a charge only with a request that follows the leader's answer, which delays such a caller by one renewal.

## Commits that stall

With one router down and another's writes failing, the leader kept proposing tokens that could not commit. They committed
15 s later, and a client that had left with 10 tokens paid for 569. Two changes bound that. A leader that cannot commit
steps down, which dismisses its readers. And once a commit is 0.15 s overdue, a segment keeps its records unproposed, so they
end with the leadership. Closing the writers instead would make every stream ask its worker for a resend after each slow
commit, which adds load to a process that is already late.

## What the simulator lacked

Its faults began at random times, and these windows are one commit long. `inject_fault_at_record` now cuts off, pauses or
kills the next leader that proposes a chosen type of record, for longer than a takeover. On the earlier code, with the exemption
removed, 8 of 1,500 seeds failed: six lost an `END`, one a background stream, and one reported the cancellation.

## A receipt that found its connection closed

A client closed a hedge while `ACCEPT` committed, and its first attempt got 429. The stream had a key, so it kept its reservation for
the resume window: had it been cancelled, a later repeat would have read an empty answer. Its `END` now says that it is withdrawn, and the
ledger releases the key too. A repeat that has found the key just before gets 503.

The close can also be in the socket when the receipt is due. A FIN may be a half-close, but not from our clients, so the router then sends
them no receipt. Any other caller's receipt [waits for a reset](bugs/known-5-close-before-receipt.md). A close that crosses the receipt is
[recognized by its FIN](bugs/open-13-close-crosses-receipt.md).

**A wrong guess.** Commit f70cef9 also withdrew a stream if the client's TCP had acknowledged no byte of the response. A review then made
a half-closed client read its receipt and reset before its delayed ACK, and it could not resume. A missing acknowledgement proves nothing.
