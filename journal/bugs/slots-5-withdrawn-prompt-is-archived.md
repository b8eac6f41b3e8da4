# slots-5: erasing a wallet missed the prompts of withdrawn streams

Found as lifecycle-5 by the independent tester of a stream's life (a model).

## How it showed

A Responses call closed before its receipt. Its prompt was in all three archives 150 s after every listed receipt had
been deleted.

## Cause

The prompt was archived for `previous_response_id`, although neither a caller nor the ledger's list has a withdrawn
receipt.

## Fix

A withdrawn stream is archived without its prompt, which no longer counts toward the wallet's stored prompts either.

## Test

`test_prompt_is_archived_only_if_its_caller_has_the_receipt` in `tests/simulation/streams/test_reader_changes.py`.

## Cost

None.
