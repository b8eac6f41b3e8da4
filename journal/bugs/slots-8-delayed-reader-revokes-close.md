# slots-8: a delayed request revoked a confirmed close

Found as lifecycle-8 by the independent tester of a stream's life (a model).

## How it showed

A resume timed out at a paused router, the client reported its close elsewhere, and the router woke within 2 s. The
stream stayed reserved until it was `abandoned`.

## Cause

Any new reader revoked a close, and so did any reader that was still attached 2 s after it.

## Fix

Only a reader that was verified after the close revokes it, or one that is still verified 2 s after it.

The first fix changed only the leader's memory. The journal recorded the close as revoked while any reader was attached,
so a change of leader in those 1.5 s lost it. Now only a verified reader causes that record.

## Test

`test_delayed_request_of_a_departed_reader_does_not_revoke_a_close` in `tests/simulation/streams/test_reader_changes.py`, and
`test_close_survives_a_delayed_request_and_a_change_of_leader` in `tests/simulation/billing/test_proof_of_presence.py`.

## Cost

A resume whose connection or leader fails before its verification has 2 s for its next attempt, and not the whole resume
window. After a change of leader, they count from the takeover.
