# streams-15: the speed limit did not apply after a change of leader

Found as streams-15 by the independent tester of a stream's life (a model).

## How it showed

After the leader was killed, a worker sent 30,000 tokens at once. All were charged and paid 3.5 s after the stream
began.

## Cause

Routers share no clock, so a new leader dated every inherited epoch 300 s back.

## Fix

A member notes on its monotonic clock when it applies an ASSIGN, and as a new leader takes the epoch's age from that. A
member that has restarted learns of the epoch late, so the age has a lower bound: the time that the journaled tokens
need at the limit, plus the time without a leader, the recorded time without a reader and 3 s.

## Failed attempts and rejected options

The first fix took the age from the date in ASSIGN, so a new leader whose date was ahead still allowed the whole resume
window. The lower bound alone is too low after several short leaderships without a token.

## Test

`test_speed_limit_applies_after_a_takeover`, and `test_backlog_within_the_speed_limit_is_accepted_after_a_takeover` for
the opposite error, in `tests/simulation/test_worker_verdicts.py`.

## Cost

Not measured.

## What remains

A leader that has heard no other since its own restart, as after a restart of all routers, allows the tokens of one
resume window. Without trusting a date it cannot know how long the outage was, and a correct worker may have decoded
throughout. A lower allowance would quarantine that worker.
