# streams-18: each reconnection of the reader restarted the 10 s

Found as streams-18 by the independent tester of a stream's life (a model).

## How it showed

The only worker was killed, and the client resumed every 8 s after a gap of 0.25 s. The stream never ended, and its
credits stayed reserved.

## Cause

A pause reset the search's time. It also reset the time since the last token, so a worker that withheld its tokens was
never replaced.

## Fix

A pause stops both times. After it, the worker and the search get at least the length of the pause, up to 2 s.

## Failed attempts and rejected options

Without that minimum, a reader that left at 9.9 s and returned minutes later would be interrupted before a free worker
could answer.

## Test

`tests/simulation/streams/test_reconnecting_readers.py`.

## Cost

None measured. A reader whose connections are all shorter than both its absences and 2 s still sees no timeout.
