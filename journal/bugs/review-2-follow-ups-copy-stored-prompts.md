# review-2: `previous_response_id` bypasses the time budget for large bodies, and can overflow a peer link

Status: open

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

## Proposed fix

Ask one member at a time for the prompt, share one query among concurrent follow-ups, and charge the expansion to the
time budget. No fix has been tried.

## Test

Expected to fail, in `tests/known_issues/test_scale_issues.py`: `test_review_2_query_moves_one_copy_of_a_stored_prompt`.
It passes if the query does not ask for the prompt. It shows only the copies.
