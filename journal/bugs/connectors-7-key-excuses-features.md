# connectors-7: a used key made unsupported features succeed

Found as connectors-7 by the independent tester of the clients (a model).

## How it showed

A request that reused a key and added `n=2`, a JSON format, a tool or `logprobs` got 200 and the earlier plain answer.

## Cause

The fix of [clients-4](clients-4-repeat-is-judged-anew.md) let a known key override every refusal of a feature, and the
hash omits those fields.

## Fix

Features that no configuration supports are refused before the key is looked up. Optional tools depend on the model's
entry, so the hash now covers whether a request offers any.

## Test

`test_known_key_does_not_excuse_an_unsupported_feature` in `tests/unit/api/test_repeated_requests.py`.

## Cost

The repeat of a request with optional tools gets 409 across the upgrade from 0.3.0.
