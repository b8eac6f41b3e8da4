# slots-3: a resumed stream waited for a worker that could never serve it

Found as lifecycle-3 by the independent tester of a stream's life (a model).

## How it showed

The only worker left had been replaced on the stream, and served another. The returning reader got only keepalives for
the 60 s of the test. The simulator confirmed the tester's lead that `invalid_prompt` was blocked in the same way.

## Cause

The 10 s do not count for a stream that has lent its slot while any slot is used. That included the slots of workers
that were replaced on it, or had refused its prompt.

## Fix

Each pool gossips the XOR of the hashes of its worker ids. A leader ignores the used slots of a pool whose digest is
that of a subset of the stream's excluded workers.

## Rejected options

Comparing the worker count with the number of exclusions would interrupt streams that can continue, because most
replaced workers have left. A first digest of 56 bits did not survive gossip, which carries float32.

## Test

`test_resumed_stream_waits_only_for_a_worker_that_may_serve_it` and
`test_invalid_prompt_of_a_resumed_stream_ends_although_the_only_worker_is_busy` in
`tests/simulation/streams/test_reader_changes.py`.

## Cost

Four bytes for each pool in gossip. If the fleet has no more workers than the stream has exclusions, a digest matches by
chance with a probability of 2^-23 for one exclusion, and at most 2^-14. The 10 s then count.

Only the last ten exclusions are compared. If an earlier one is the fleet's last busy worker, the stream waits until
that worker is idle.

## Second fix

The first digest covered every worker, so an idle, quarantined one kept the stream waiting. It now covers only the
available workers (words-5). `test_resumed_stream_ends_if_its_only_other_worker_is_quarantined` fails without that.
