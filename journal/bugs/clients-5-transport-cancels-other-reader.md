# clients-5: a close through a transport cancelled a stream that had another reader

Found as clients-5 by the independent tester of the clients (a model).

## How it showed

The creator closed its stream. Another reader then got 27 of 200 tokens, with the status `cancelled`.

## Cause

A transport also closes connections that it will resume, so it tells the router of its caller's close with a request.
That was an unconditional cancel, in Python and JavaScript.

## Fix

The request has `Nobleflow-Closed: true`, and the leader applies the rule of a closed connection to it. An older router
ignores the header and cancels at once.

## Failed attempts and rejected options

Cancelling at once if there is no other reader would break a resume within the 2 s, which works without the transport.

## Test

`test_close_that_a_transport_reports_has_the_same_effect` in `tests/simulation/billing/test_cancellations.py`, and for both
languages `test_closing_a_stream_cancels_it_unless_the_caller_can_resume` in `tests/unit/client/test_openai_transport.py`.

## Cost

The credits of a stream that is closed through a transport are released 2 s later than before. The next request waits
for them. A transport of an earlier release still cancels at once.
