# clients-7: the turn after a stopped answer got 400 for 2 s

## Found by

clients-7, independent tester of the clients (a model).

## How it showed

`stream.close()`, then at once a request with `previous_response_id`: 400 "has not ended", which no SDK retries.

## Cause

A close cancels only after 2 s, so that the caller can resume. Resolving a reference did not wait for that.

## Fix

A reference to a running response that is not `background` is polled for as long as admission waits for a closed
request's credits, 2.75 s.

## Other attempts and options

Cancelling the referenced response at once would cut an answer that another reader still reads.

## Test

`tests/unit/api/test_openai_conversations.py`: `test_next_turn_waits_for_the_cancellation_of_a_closed_response`.

## Cost

The next turn starts up to 2.2 s late. A reference to a response that really runs gets its 400 after 2.75 s and 15
queries.
