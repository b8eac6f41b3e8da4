# routing-8: priority streams got no standby in an idle fleet

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

Each router has one worker, and the priority requests all go to one router, one at a time.

Expected: A standby for each. Got: None after the first eight, with 11 of 12 slots free.

Runs on real processes: 3 of 3 (8 or 9 of 16 streams without a standby). The control passed 2 of 2.

The simulator showed it within one pool too: of two workers, the faster got every stream, and the fifth stream had no
standby.

## Cause

`WorkerHistory.allows_standby` (`scheduling/trust/history.py`) gives a worker four standbys until it completes an
answer. Placement prefers the local pool, so the other workers never get one.

## Fix

While a pool has fewer than two workers that may take a standby, it gives a new priority stream to one whose allowance
is used up, and the completed answer allows three more. An offer of a standby tells another process that its pool is in
that state, and that process sends its next priority request there first. A worker gets two such streams, and one more
for each completed answer.

## Rejected options

Renewing the allowance for a standby that stayed healthy would let a worker read prompts without ever serving one, which
the allowance [prevents](../worker-trust.md).

Sending each priority stream to a random pool needs no state, but it costs most of them a relay, and helps neither
within one pool nor when a conversation returns to its cache's holder. Neither option was built.

## Test

`test_every_priority_stream_of_a_small_idle_fleet_gets_a_standby` and
`test_worker_that_serves_no_stream_gets_few_prompts_of_priority_streams`, in
`tests/simulation/scheduling/test_priority_streams.py`.

## Cost

A worker that serves nothing can see six prompts at a process instead of four. In a fleet with such small pools, about
one priority stream in four may get a slower or remote worker, and miss its conversation's cache.

If both of a new worker's two streams are cancelled, it stays without standbys until it completes an ordinary stream.
Warm standbys of other streams have the same allowance and no renewal, because they are not promised.
