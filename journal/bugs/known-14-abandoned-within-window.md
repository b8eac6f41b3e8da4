# known-14: a stream was abandoned well within its resume window

Found as known-14 by the independent tester of known and suspected bugs (a model).

## How it showed

A reader returned after 62 s and waited for a slot, and the leader was killed. The stream was abandoned 68 s into a
window of 85 s.

## Cause

Only a token or an assignment recorded a return, so the new leader added the first absence to the second.

## Fix

A return after a recorded absence is a RESUME record. The reader's response starts only once that has committed, so
every later leader knows of each return that a client has seen.

## Failed attempts and rejected options

An UNREAD without seconds would also revoke the acknowledgement of a background stream, and end the measurement of a
stall.

## Test

`test_reader_that_returned_and_got_no_token_has_a_whole_resume_window_under_a_new_leader` in
`tests/simulation/streams/test_takeovers.py`.

## Cost

A new record in journal format 4. A resume after more than 5 s waits for one commit. Not measured.
