# known-5: credits stayed reserved if a caller with its own key closed before its receipt

Found as known-5 by the independent tester of known and suspected bugs (a model).

## How it showed

With a round trip of 80 ms, the router read the close before it wrote the receipt. The whole balance stayed reserved for
298 s, and the next request got 402.

## Cause

A FIN may be a half-close, so the receipt was written, unless the request had `Nobleflow-Attempt`. A written receipt
keeps the resume window.

## Fix

After a FIN, every caller's receipt waits 0.5 s for the reset with which a closed socket answers the probes. If it
comes, the receipt was never written, and the stream is withdrawn.

## Failed attempts and rejected options

The first version sent the end without a response head if a stream ended during that wait.

## Test

`test_reservation_is_released_if_a_close_precedes_the_receipt_and_its_reset_follows` in
`tests/simulation/billing/test_reader_verification.py`. The cases without `Nobleflow-Attempt` that commit dc8cd4c removed from
`test_undelivered_answers.py` and `test_caller_outcomes.py` are restored.

## Cost

A client that half-closes during the admission gets its receipt up to 0.5 s later.
