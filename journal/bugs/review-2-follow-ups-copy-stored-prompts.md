# review-2: `previous_response_id` bypasses the time budget for large bodies, and can overflow a peer link

Status: fixed

Found by an independent review of the design of release 0.6.0 (by a model). It was confirmed offline, and not on a real
cluster.

## How it showed

Store one prompt near `max_request_bytes`, and send 32 concurrent follow-ups to a process outside its segment. Each
expansion of 4,001 messages took 15 ms of the event loop and charged nothing to the budget, so 70 requests a second
saturate a process. In the simulator, 32 queries for a prompt of 30 kB moved about 96 copies, with 32 in one frame. By
reading, at 2 MiB that frame has about 64 MiB, the limit of both a frame and a write buffer (`network/link.py`). A
repeat then aborts a link that also carries other wallets' journal entries and tokens.

## Cause

In `api/openai/conversations.py`, a body of 120 bytes expands to a stored prompt of up to 2 MiB before any check of the
wallet. `QueryTable._ask_members` asks all three members every 0.15 s, and each sends the prompt (`_send_answer` in
`streams/readers/ended_streams.py`). The limits count a request's bytes, not the work that it causes, and `Outbox.send`
has no limit of bytes.

## Fix

A query for a prompt asks one member at a time. A member sends prompts of over 16 KiB to each process at 8 MiB/s, after a burst of as many bytes, and otherwise leaves the query to the next member.
The prompt is decoded within the time budget of large bodies, in which wallets take turns. Concurrent follow-ups do not share a query, because those bounds make it unnecessary.

## Test

`tests/simulation/streams/test_stored_prompts.py`, and `test_long_stored_prompt_is_decoded_within_the_budget_of_large_bodies` in `tests/unit/api/test_openai_conversations.py`.

## Cost

A follow-up waits 0.15 s for each member that is down and is asked first. One that exceeds all members' rates for 1.3 s gets 503.
