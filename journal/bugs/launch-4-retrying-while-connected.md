# launch-4: a serving worker's last line said "Retrying"

Status: fixed

## Found by

An independent tester of a first launch (a model).

## How it showed

After an outage, the worker served answers and printed no "Connected".

## Cause

A silent connection is reported as lost, but is kept. If it delivered a frame again, no `Welcome` followed.

## Fix

The first frame on such a connection prints "Connected" again.

## Test

`tests/unit/worker/test_reconnection.py`: `test_volunteer_is_told_when_a_silent_connection_works_again`.

## Cost

None.
