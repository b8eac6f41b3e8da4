# open-13: a close that crossed the receipt kept its reservation for 5 minutes

Status: documented limit

Listed as open-13 by a review of the project's journal (a model).

## How it showed

A client closed a hedge while its receipt was on the way. The stream had a key, so its credits stayed reserved for the
resume window. The restored test of known-5 failed for the same reason on a busy machine.

## Cause

The router had written the receipt, so the close looked like that of a client that disconnects after `accepted`.

## Fix

A FIN acknowledges all that the client's TCP had received. If it arrives after the response has started, acknowledges no
byte of it and is followed by a reset, the client had closed before the receipt came. The stream is then withdrawn.

## Failed attempts and rejected options

A missing acknowledgement alone proves nothing: a client that had half-closed can read its receipt and reset before its
delayed ACK. So a FIN that precedes the response does not count. A half-close that itself crosses the receipt, with such
a reset, is still taken for a close; that stream is free, and cannot be resumed.

## Test

`test_reservation_is_released_if_a_close_crosses_the_receipt` in `tests/simulation/billing/test_reader_verification.py`.

## Cost

Two system calls for each streamed response.

## What remains

A hedge whose receipt has reached the client's kernel, but not its program, still keeps its reservation. So does one
that is reset without a FIN. The router cannot tell those from a client that has read the receipt.

Our OpenAI transports report such a close by its key ([limits-2](limits-2-abort-before-receipt.md)), and any client may.
So do the native clients, if they generated the key and have no receipt, because nothing could resume that stream: Python
when the stream is closed or dropped or its client is closed, and JavaScript when its signal aborts a read. That costs one
request, for which closing the Python client waits up to 1 s. The test is
`test_native_stream_without_a_receipt_is_cancelled_unless_it_has_the_callers_key`. With the application's own key they
report nothing, because it may repeat the request. Neither does a JavaScript stream that is dropped after an error.

An earlier release would break the promise of resumption, so [the guarantees](../../docs/guarantees.md#a-caller-that-may-have-its-receipt-keeps-its-reservation) state this limit.
`test_reset_that_crosses_the_receipt_keeps_the_reservation_for_the_resume_window_and_is_free` in `tests/simulation/billing/test_lost_responses.py` checks it.
