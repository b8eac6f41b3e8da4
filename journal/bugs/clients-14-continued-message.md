# clients-14: `previous_response_id` split a continued assistant message

## Found by

clients-14, independent tester of the clients (a model).

## How it showed

After an input that ended with the assistant message "The answer is", the next turn's worker got two assistant messages
in a row.

## Cause

The earlier answer was always appended as a message of its own.

## Fix

If the earlier prompt ends with an assistant message, the answer is joined to it.

## Other attempts and options

An `item_reference` is not joined to a preceding assistant message. There the client lists the items itself, and two
assistant messages may be what it means.

## Test

`tests/unit/api/test_openai_conversations.py`: `test_continued_assistant_message_stays_one_turn`.

## Cost

None.
