# open-7: a non-streaming answer was charged although it never arrived

Status: open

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

## Failed attempts and rejected options

Sending the answer before END commits makes the charge and the delivery agree if the router is killed, but gives one
receipt two different ends if it is cut off. That is why commit eac2628 changed the test "charged exactly if it
arrives", which cannot be restored.

## Test

`test_whole_answer_is_free_if_its_caller_vanishes_shortly_before_the_end` in
`tests/simulation/test_reader_verification.py`.

## Cost

A non-streaming response waits for one more round trip to its client, and for a delayed ACK, which takes 40 ms on Linux.
Not measured.

## What remains

A failure between that acknowledgement and the response's arrival, which is one commit and a round trip, still charges
an answer that did not arrive. No fix is possible: the charge and the delivery happen on different machines, and
whichever is second can fail. A repeat with the same key gets the answer.

The caller of a background request is not verified, so it pays if its network fails at any time between its request and
the receipt's arrival. That is usually milliseconds, but seconds behind a slow ledger.

Behind a proxy, the proxy's TCP answers the verification, so its timeouts decide when a caller is gone. A streaming repeat
that joins a buffered answer makes it chargeable before that repeat is verified.

Expected to fail, in `tests/known_issues/test_billing_issues.py`:
`test_open_7_caller_pays_nothing_if_its_network_fails_as_the_response_is_sent`.
