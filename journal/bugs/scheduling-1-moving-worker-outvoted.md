# scheduling-1: an answer ended empty while the only correct worker was not counted

**Open.** The change described below was tried and is not in the code. With it, the case `[120-2]` of
`test_many_workers_that_write_only_control_tokens_do_not_outvote_a_correct_one` still fails.

## Found
By a developer (a model), when new journal messages changed the simulator's schedule.

## How it showed
Twelve workers wrote only control tokens, beside one correct worker. A stream ended as `stop` with no tokens. In the
simulator, 0.3.0 does this for 2 of 20 seeds.

## Cause
The answer counts as empty once every worker of the pool agrees. The pool's size comes from gossip, which showed 12 of
13 at that moment, as it does while a worker changes routers.

## Fix
The comparison uses the largest size since the stream's first suspect.

## Other attempts, and limits
It was not reproduced on real processes.

## Test
`tests/simulation/test_invalid_output.py`:
`test_many_workers_that_write_only_control_tokens_do_not_outvote_a_correct_one`.

## Cost
If a worker really leaves, such an answer ends only when the search of 10 s does.
