# connectors-11: a non-streaming call never returned 429 while its first router was paused

Found as connectors-11 by the independent tester of the clients (a model).

## How it showed

With no free worker, the call had no result in 75 s. Release 0.3.0 raised `RateLimitError` after 20 s.

## Cause

The fix of [clients-4](clients-4-repeat-is-judged-anew.md) ignored every 429 of a hedge.

## Fix

A 429 ends the call once the hedges have got nothing else for the retry timeout. Their interval does not grow meanwhile.

## Failed attempts and rejected options

Answering a repeat with 503 instead of 429 wherever a router refuses before the key's lookup would be exact, but would
change a documented status for every caller with its own key.

## Test

`test_lasting_429_ends_a_whole_answer_whose_first_router_is_silent` in `tests/unit/client/test_slow_requests.py`.

## Cost

That 429 arrives after about 80 s by default, instead of 20 s.
