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

A leader that has heard no other since its start, as after a restart of all routers, cannot know how long the outage was.
It counts none, and defers the tokens beyond the limit instead of rejecting them: it asks for them again every 0.15 s.

## Failed attempts and rejected options

The first fix took the age from the date in ASSIGN, so a new leader whose date was ahead still allowed the whole resume
window. The lower bound alone is too low after several short leaderships without a token. The second fix allowed
a whole resume window after a restart of all routers, so as not to quarantine a correct worker.

## Test

`test_speed_limit_applies_after_a_takeover`, and `test_backlog_within_the_speed_limit_is_accepted_after_a_takeover` for
the opposite error, in `tests/simulation/scheduling/test_worker_verdicts.py`. For a restart of all routers,
`test_speed_limit_applies_after_a_restart_of_all_routers` and
`test_backlog_of_a_correct_worker_is_delivered_and_paid_after_a_long_outage`.

## Cost

After a restart of all routers, a backlog of over about 6,000 tokens arrives at the default limit of 2,000 per second,
and is sent repeatedly. CPU was not measured.
