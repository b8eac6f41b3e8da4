# operations-21: after a change of `models`, a repeat got 409 or 404

Found as operations-21 by the independent tester of operations (a model).

## How it showed

A chat request with an `Idempotency-Key` was answered and charged. After a restart with a `reasoning` entry for the
model, its repeat got 409, and after a restart with another model name 404.

## Cause

The hash covered the stream's attributes, which hold the router's `reasoning` setting, and the model was looked up
before the key.

## Fix

The same as for [clients-4](clients-4-repeat-is-judged-anew.md), in all three APIs. It also covers a smaller
`context_tokens` and a changed `ignore_optional_tools`.

## Failed attempts and rejected options

Hashing the whole parsed body would be simpler, but would change the hash of every request, and each repeat across the
upgrade would get 409. The fields and their encoding were kept, so only the affected requests have another hash.

## Test

`test_repeat_gets_its_answer_after_a_change_of_the_model` in `tests/unit/api/test_repeated_requests.py`.

## Cost

For a model with `reasoning`, the repeat of an OpenAI request that 0.3.0 accepted gets 409. It is not charged again.
