# buffers-3: a non-streaming repeat waited for a half-open streaming attempt

**Found by** an independent tester of the fixes to a stream's life (a model).

**How it showed.** A streaming attempt received no byte. Its repeat with `stream=false` took 8.8 and 9.6 s for 20 tokens,
against 0.2 s before the fix of [unread-1](unread-1-non-streaming-repeat-is-charged.md).

**Cause.** BUFFER was proposed only when no streaming reader was attached, verified or not.

**Fix.** It is proposed once a non-streaming reader is verified and no streaming reader is. That streaming reader may only
be slow, so it gets no buffered token, which an END could discard, until its verification has led to ACKNOWLEDGE.

**Test.** `test_non_streaming_repeat_does_not_wait_for_a_half_open_streaming_attempt` and
`test_unverified_streaming_reader_gets_buffered_tokens_only_once_they_are_chargeable` in
`tests/simulation/billing/test_proof_of_presence.py`.

**Cost.** If both readers are present and the non-streaming one is verified first, the stream has two more records, and
the limit on unpaid work applies to the repeat.
