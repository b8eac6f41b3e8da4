# record-13: each change of leader restarted the resume window, for up to 60 s

Found as record-13 by the independent tester of a recorded load under faults (a model).

## How it showed

With a planned restart 22 s into a window of 30 s, the stream ended after 52.6 s.

## Cause

The absence was journaled only every 30 s. And because a return had no record, a new leader always waited for 60 s.

## Fix

[Returns are recorded](known-14-abandoned-within-window.md), so that wait is now 5 s, for a client that found no leader.
The absence is journaled every 5 s. A change of leader thus adds about 5 s at most, besides the time without a leader,
in which nobody can resume.

## Failed attempts and rejected options

The dates in the records would be exact, but a wrong date must not expire a stream.

## Test

`test_change_of_leader_does_not_restart_the_resume_window` in `tests/simulation/streams/test_takeovers.py`.

`test_change_of_members_outlives_the_leader_that_proposed_it` needs a segment without writes for 7 s, and failed with the
shorter interval. The interval is a sixtieth of a window above 5 minutes, and that test now sets such a window.

## Cost

A stream without a reader writes an UNREAD of about 30 bytes every 5 s instead of every 30 s. Not measured.
