# combined-2: follow-ups that waited for the ledger made a process refuse every request

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** During a ledger pause of 0.9 s, 80 requests of 150 bytes with `previous_response_id` caused 429 for 16 of them and for a
plain request.

**Cause.** Each reserved `max_request_bytes` for all its waits, because a stored prompt's size is known only once it is in memory.

**Fix.** A follow-up reserves its own size, and then that of each message that it has read. It waits for the ledger and for the earlier
stream without fetching the prompt. At most 32 fetches of prompts run at once, 8 of one wallet, and others wait. Reserving the maximum only
around the fetch was rejected, because all follow-ups reach it together when the ledger returns.

**Test.** `test_waiting_follow_ups_refuse_no_request_and_fetch_few_prompts_at_once`.

**Cost.** One more query of the earlier stream for each follow-up, which is a round trip if another process holds it. It was not timed.
