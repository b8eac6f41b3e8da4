# known-15: a client that vanished with a full receive window was billed for minutes

Found as known-15 by the independent tester of known and suspected bugs (a model).

## How it showed

A client read nothing for 32 s and then lost its network. It was billed for 93 s and 3,522 tokens, instead of about 5 s.

## Cause

A connection counted as half-open only after two unanswered window probes, whose interval doubles up to 120 s.

## Fix

Billing no longer waits for that verdict. After 4 s without a packet, the [verification of
readers](record-1-caller-without-a-byte.md) is revoked. The connection stays, and billing continues once the client has
acknowledged what is buffered.

## Failed attempts and rejected options

Closing after 4 s of silence would disconnect slow readers. `TCP_RTO_MAX_MS` needs Linux 6.15.

## Test

`test_billing_pauses_while_a_client_with_a_full_window_is_silent` in `tests/simulation/billing/test_reader_verification.py`.

## Cost

The answer of a client that stops reading pauses too. After about 13 s more it loses its worker, and continues after a
new prefill.
