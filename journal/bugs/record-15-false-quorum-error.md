# record-15: in a healthy cluster, a repeat was told that the quorum was lost

Found as record-15 by the independent tester of a recorded load under faults (a model).

## How it showed

The first attempt closed between its reservation and its acceptance. Its repeat waited 1.5 s, and got 503 "cannot reach
the stream's quorum".

## Cause

The repeat had found the key just before its withdrawal. No member answered for a rejected receipt until its segment
closed.

## Fix

A member remembers the rejections that it has applied, and answers that the request was withdrawn. The caller gets that
as 503, and its next attempt starts a stream.

## Failed attempts and rejected options

A leader could answer for every index that it does not hold, but that includes an archived stream whose copy is being
repaired.

## Test

`test_repeat_is_not_told_of_a_lost_quorum_if_the_first_attempt_is_withdrawn` in
`tests/simulation/billing/test_cancellations.py`.

## Cost

One integer in memory for each rejection of an open segment.
