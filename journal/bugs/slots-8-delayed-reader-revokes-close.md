# slots-8: a delayed request revoked a confirmed close

Status: open

Found as lifecycle-8 by the independent tester of a stream's life (a model).

## How it showed

A resume timed out at a paused router, the client reported its close elsewhere, and the router woke within 2 s. The
stream stayed reserved until it was `abandoned`.

## Cause

Any new reader revoked a close, and so did any reader that was still attached 2 s after it.

## Fix

Only a reader that was verified after the close revokes it, or one that is billable 2 s after it.

## Test

`test_delayed_request_of_a_departed_reader_does_not_revoke_a_close` in `tests/simulation/test_reader_changes.py`.

## Cost

A resume whose connection fails before its verification has 2 s for its next attempt, and not the whole resume window.
The journal still records the close as revoked while an unverified reader is attached, so a change of leader in those
1.5 s leaves the stream to be `abandoned`.

Expected to fail: `test_slots_8_close_survives_a_delayed_request_and_a_change_of_leader`.
