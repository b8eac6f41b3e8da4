# scheduling-1: an answer ended empty while the only correct worker was not counted

## Found
By a developer (a model), when new journal messages changed the simulator's schedule.

## How it showed
Twelve workers wrote only control tokens, beside one correct worker. A stream ended as `stop` with no tokens. In the
simulator, 0.3.0 does this for 2 of 20 seeds.

## Cause
The answer counts as empty once every worker of the pool agrees. The pool's size comes from gossip, which showed 12 of
13 at that moment, as it does while a worker changes routers. The end of the 10 s search used such a single count too,
also to believe one worker's `invalid_prompt`.

## Fix
All three verdicts use the largest count of the last 3 s, the time that a move may take, and need 3 s of counts
(`scheduling/handoff/pool_size.py`).

## Other attempts, and limits
A first attempt kept the largest count for one verdict only, and the test still failed. A maximum that never expires
would also keep the double count of a moving worker. The bug was not reproduced on real processes.

## Test
`tests/simulation/scheduling/test_invalid_output.py`:
`test_many_workers_that_write_only_control_tokens_do_not_outvote_a_correct_one`, with three seeds that failed.

## Cost
In a pool of 2 to 31 workers, an answer of only control tokens ends no sooner than 3 s after its first worker's failure.
