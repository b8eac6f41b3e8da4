# known-13: a wallet whose non-streaming requests timed out occupied the fleet for free

Status: documented limit

Found as known-13 by the independent tester of known and suspected bugs (a model).

## How it showed

A wallet sent 32 long non-streaming requests and closed them after 60 s. It used 97% of the fleet for no credits, and
could repeat that without end.

## Cause

An undelivered answer is free, and nothing counted a wallet's unpaid tokens.

## Fix

The routers count a wallet's discarded tokens minus its charged ones, and halve that every 10 minutes. Above 4,096,
the wallet gets only one non-streaming request at a time. Streaming requests are not limited, and repay the
difference. An interruption or a failed router is not counted.

## Failed attempts and rejected options

Charging for the discarded tokens would break the promise that a caller without text or a receipt pays nothing.

A prototype limited a wallet's non-streaming requests to 24 of 32 slots. The tester's script then passed: 0 of 80 other
requests got 429, instead of 122 of 134. But 6 of a paying wallet's 30 requests got 429 beside idle workers, so it was
not kept. Any rule has that effect, because both wallets send the same bytes until the close. The manual promises the
paying one all slots but 3%, and that no running stream is stopped.

## Test

`test_wallet_that_leaves_its_whole_answers_gets_one_slot_for_them` in `tests/simulation/admission/test_wallet_limits.py`.

## Cost

A client that closes more non-streaming output than it pays for gets 429 for concurrent requests. The count was at first
that of one process: see [limit-16](limit-16-free-tokens-at-each-process.md).

## What remains

The first round is as it was reported. Until a request is closed, it cannot be told from one that will be paid, so a
wallet can still hold its share of the fleet for as long as its reservations last. It can do that again once its count
has decayed.

[The guarantees](../../docs/guarantees.md#a-request-does-not-show-whether-it-will-be-paid) state this limit.
`test_first_round_of_closed_requests_is_free_and_the_next_is_limited_until_the_count_halves` in
`tests/simulation/admission/test_wallet_limits.py` checks it.
