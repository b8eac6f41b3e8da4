# readers-1: `next_offset` counted tokens that no read had returned

Found as readers-1 by the independent tester of the changes to readers and retries (a model).

## How it showed

After two reads timed out, an application closed its stream and resumed at `next_offset`. It received 39 tokens and paid
for 40.

## Cause

Since the fix of [connectors-13](connectors-13-short-reads-never-reconnect.md), a polled read runs on after its
cancellation, and it advanced the public offset.

## Fix

The offset for reconnections is private. `next_offset` advances when a read returns.

## Test

`test_stream_that_is_no_longer_polled_disconnects_and_loses_no_token` in `tests/unit/client/test_disconnection.py`.

## Cost

None.
