# lifecycle-3: after a handoff, correct workers were rejected for control tokens

Found as lifecycle-3 by an independent tester of a stream's life (a model).

## How it showed

A worker vanished 20 tokens before 16 control tokens that it was allowed to write. All successors were rejected for
them, and the answer ended as `stop` at 132 of 200 tokens.

## Cause

A new epoch inherited the prefix's excess of tokens without text, but not its unused allowance.

## Fix

The unused allowance carries over, so a handoff never makes an answer invalid. The excess carries over only after
invalid output.

## Failed attempts and rejected options

Never carrying the excess over would let each of many workers that write only such tokens charge 8 more.

## Test

`test_successor_has_its_own_and_the_unused_allowance_of_control_tokens` in `tests/simulation/scheduling/test_worker_verdicts.py`.

## Cost

A worker that keeps to the limit and then vanishes can charge 8 tokens without text, whatever its predecessors did. It
earns nothing.
