# streams-15: the speed limit did not apply after a change of leader

Found as streams-15 by the independent tester of a stream's life (a model).

## How it showed

After the leader was killed, a worker sent 30,000 tokens at once. All were charged and paid 3.5 s after the stream
began.

## Cause

Routers share no clock, so a new leader dated every inherited epoch 300 s back.

## Fix

The epoch's age comes from the time in its ASSIGN. That is another router's date, so it is bounded by durations that
need none. The lower bound is the time that the journaled tokens need at the limit, plus the time without a leader, the
recorded time without a reader and 3 s. The upper bound adds the resume window to the first of these.

## Failed attempts and rejected options

The date alone would quarantine correct workers when clocks differ. The lower bound alone is too low after several short
leaderships without a token.

## Test

`test_speed_limit_applies_after_a_takeover`, and `test_backlog_within_the_speed_limit_is_accepted_after_a_takeover` for
the opposite error, in `tests/simulation/test_worker_verdicts.py`.

## Cost

Not measured.

## What remains

Doubt favors the worker. If the new leader's date is ahead, the epoch gains that much, up to the resume window. A leader
that has heard no other since its own restart cannot bound the outage, so it still allows the whole window.
