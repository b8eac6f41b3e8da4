# slots-2: an accepted stream with a long prompt lost its slot

Found as lifecycle-2 by the independent tester of a stream's life (a model).

## How it showed

In 4 of 16 rounds a later request took the slot of a streaming OpenAI call, which then got only keepalives.

## Cause

The prompt check detaches its reader, and the response attaches another. The slot was lent until that one was verified.
The fix of record-4 covered only requests that may be repeats.

## Fix

Every reader that a request replaces by another detaches with the `has_successor` of
[slots-1](slots-1-planned-restart-lends-slots.md). That also replaces the guess from `may_be_repeat`.

## Test

`test_stream_keeps_its_slot_after_the_prompt_check` in `tests/simulation/streams/test_reader_changes.py`.

## Cost

If the client leaves between the two readers, its slot is lent up to 3 s later.
