# routing-5: a later turn was accepted without a slot, and interrupted without any fault

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

The same worker is full. A conversation's second turn has more tokens than the router's estimate of four bytes each;
here it is a table of numbers.

Expected: An answer, or a free 429. Got: 200 with a receipt, 10 s of keepalives, and `no_replacement`. The worker
refused the job 20 times with `full`, as the protocol and `LlamaGenerator._accept_job` require. A larger fleet would
spend a slot of the handoffs' headroom instead.

Runs on real processes: 3 of 3. The control passed 2 of 2. Not repeated with a real llama-server.

## Cause

`SlotHolds.start_hold` (`scheduling/slots/slot_holds.py`) sizes the extra sequence by `prompt_token_estimate`, and
`SlotAllocator._find_hit` takes that as a held slot, although the holder's entry already has more tokens than the
estimate. The count in the refusal is not used either.

## Fix

A new stream gets an extra sequence only if an upper bound fits: the holder's `token_count`, plus one token for each
byte of the encoded request outside the cached messages, and at most the model's context. Those bytes include the tools,
and each message's field names cover its template's tokens. Token ids are counted exactly, as before.

The same mistake applied to the worker's other jobs, whose prompts are estimates until the worker accepts them. For this
decision each of those now counts as a whole slot's memory.

The bound travels in a new field of `RequestSlot`. Raising `max_context_token_count` instead was rejected: placement
reads it, and the job would have kept the excess reserved until its end. A router of 0.6.0 ignores the field, so the bug
can show until the routers of both the request and the worker are upgraded. A handoff still tries an extra sequence by
its estimate, because it has nothing to lose.

## Test

`test_later_turn_gets_an_extra_sequence_only_if_one_token_for_each_new_byte_fits` in
`tests/simulation/admission/test_slot_order.py`. The simulated worker does not count more than the estimate, so it
checks the bound, and not the refusal.

## Cost

The previous answer is not among the cached messages, and the client may have changed it, so it counts with one token
for each byte. On a full fleet, fewer later turns therefore fit an extra sequence. That share was not measured. A later
turn's request is decoded twice more, which took 4 µs for 2.6 kB, and 2 ms for 2 MiB in 4,001 messages.

The bound assumes that the holder's entry covers its whole prompt, and that a chat template adds few tokens for a new
message.
