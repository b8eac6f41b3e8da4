# load-2: a closed request was never cancelled if another reader left within the 2 s

Found as load-2 by the independent tester of a recorded load under faults (a model).

## How it showed

The caller closed, and a second reader 0.4 s later. All 2,000 credits stayed reserved for the resume window.

## Cause

The leader ignored a close unless the stream had no reader at that moment, and every renewal of a lease revoked it.

## Fix

A close stays pending. Only a new reader revokes it, or one that is still attached 2 s later. The stream is cancelled
once it has had no reader for 2 s.

## Failed attempts and rejected options

A connection of one of our transports does not count if it closes beside another reader, because that is how a hedge
ends. The transport [reports its caller's close](clients-5-transport-cancels-other-reader.md) instead.

## Test

`test_close_cancels_unless_another_reader_outlasts_the_delay` in `tests/simulation/billing/test_cancellations.py`.

## Cost

None. A close is journaled only once the stream has no reader, so a change of leader before that forgets it.
