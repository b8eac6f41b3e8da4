# open-7: a non-streaming answer was charged although it never arrived

Status: documented limit

Listed as open-7. The independent tester of a recorded load under faults (a model) showed that 157 of 159 recorded cases
were half-open callers.

## How it showed

A caller's network failed up to 5 s before its answer was complete. It got nothing, and paid for all of it.

## Cause

A non-streaming response writes nothing before its end, so its connection counted as alive until TCP's keepalives had
failed.

## Fix

When the answer is complete, the leader [verifies its reader](record-1-caller-without-a-byte.md) again. The router
writes the first byte of the status line, and END is proposed only after the client has acknowledged it. A caller that
does not is treated like one that has closed: its answer is free, or waits for a repeat with its key.

The caller of a background request is verified in the same way after ACCEPT has committed, and ACKNOWLEDGE waits for
that. Before, it paid if its network failed at any time after its request, which is seconds behind a slow ledger.

## Failed attempts and rejected options

Sending the answer before END commits makes the charge and the delivery agree if the router is killed, but gives one
receipt two different ends if it is cut off. That is why commit eac2628 changed the test "charged exactly if it
arrives", which cannot be restored.

## Test

`test_whole_answer_is_free_if_its_caller_vanishes_shortly_before_the_end` in
`tests/simulation/billing/test_reader_verification.py`, and
`test_background_caller_pays_nothing_if_its_network_fails_before_the_acceptance` in
`tests/simulation/billing/test_proof_of_presence.py`.

## Cost

A non-streaming response waits for one more round trip to its client. [A repeated probe](../delayed-acks.md) avoids
the delayed ACK. A background request waits for the same before its stream runs.

## What remains

A failure between that acknowledgement and the response's arrival, which is one commit and a round trip, still charges
an answer that did not arrive. A repeat with the same key gets the answer.

No protocol has both of these properties, if a connection can fail permanently and every stream is settled in finite time:

1. A caller that got neither text nor a receipt pays nothing.
2. A caller that got a whole answer pays for it, and one that got a background receipt has its stream run and charged.

Take a run without faults. Let P be the packet with which the caller first has the answer or the receipt. In run A the
connection fails just before P arrives, and in run B just after, before the caller has sent anything else. The caller
never returns. The cluster receives the same packets at the same times in both runs, so it settles both alike. Property 1
requires no charge in A, and property 2 requires one in B. Further round trips only change which packet is P.

So a design can only choose which property fails in that window. Charging after P is acknowledged, or refunding without
that acknowledgement, keeps 1. But then any caller gets every answer free by dropping its last ACK, and a background
stream whose receipt has arrived may never run. We keep 2, whose failure the caller can repair with its key.

The proof does not cover the window's length, which is greater behind a proxy: the proxy's TCP answers the verification, so its
timeouts decide when a caller is gone.

[The guarantees](../../docs/guarantees.md#a-commit-and-a-response-cannot-be-atomic) state the proven limit and the proxy's window. `tests/simulation/billing/test_lost_responses.py` checks that the lost
answer is charged once, and that a repeat, a retry and a reported close each repair it.

A recorded load with plain SDKs behind HAProxy showed two more forms of that limit, which the guarantees also state. A lost answer stayed charged when the retries got
the proxy's own 503, or when it was the last retry's. And streaming calls without a receipt or a retry paid 3 to 70 credits for the tokens that the proxy had acknowledged.

One more case was avoidable. A streaming background request with a very long prompt was verified before a worker checked the prompt's length,
and got its receipt after that, which can be seconds later. A second verification would have needed a new state of the caller, for an HTTP status
that background requests without `stream` never had. So a background response now starts at once, and an overflow is its `response.failed` event.
`test_background_caller_has_its_receipt_before_a_worker_checks_its_long_prompt` fails without that change.

That change left five tests without their window, in which a background caller closed during the prompt's check. Four now close between the reservation and the receipt.
The fifth resets its connection between the acceptance and a non-streaming response. It showed that the router wrote the receipt to a connection that it knew to be closed,
and let the stream run. `AcceptanceSink` now reports the missed receipt instead.
