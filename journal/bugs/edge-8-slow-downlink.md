# edge-8: a long prompt never reached a worker with a slow downlink

Found as edge-8 by the independent tester of edge cases and real back ends (a model).

## How it showed

With 400 kB at 2 Mbit/s, three idle workers reconnected about 18 times, and the stream ended as `no_replacement`.

## Cause

Only a whole frame counted as a sign of life. The router also expected reports from a worker that did not yet know of
its job.

## Fix

Every read counts. During a partial frame the worker reports as a busy one does and sends `preparing`, and the leader
waits 1 s per 100 kB.

## Test

`test_frame_that_arrives_slowly_keeps_the_connection` in `tests/unit/worker/test_reconnection.py`.

## Cost

Two Python calls for each read of a worker; not measured. A silent worker is noticed up to 65 ms later after a long
`prepare`. Workers of earlier releases still reconnect.
