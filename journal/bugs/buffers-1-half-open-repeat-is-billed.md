# buffers-1: a half-open non-streaming repeat is billed

**Found by** an independent tester of the fixes to a stream's life (a model).

**How it showed.** A stream had tokens, and its repeat with `stream=false` waited at a paused router. It revoked the
client's reported close, and paid for 182 more tokens.

**Cause.** A non-streaming reader is verified only at the end of the answer, which is too late for a stream that is
billed by the token. The fixes of [slots-8](slots-8-delayed-reader-revokes-close.md) and
[unread-1](unread-1-non-streaming-repeat-is-charged.md) miss that.

**Fix.** One rule, which also fixes [buffers-2](buffers-2-delayed-attempt-charges-buffered-answer.md): a reader causes no
charge, no ACKNOWLEDGE and no revocation of a close until its client is verified. A response that has not begun is
verified with a byte of its status line. A non-streaming reader is exempt only while its answer is buffered, incomplete
and not closed. When that ends, the leader replaces its challenge.

Only seven such bytes exist. Once they are used, the verification waits for the acknowledgement of a TCP keepalive probe.

**Rejected option.** Verifying every non-streaming reader when it attaches would delay each such request, and use a byte
at every change of leader.

**Test.** `test_non_streaming_repeat_of_a_stream_with_tokens_is_billed_only_if_verified` and
`test_non_streaming_reader_is_verified_when_a_streaming_repeat_makes_its_answer_chargeable` in
`tests/simulation/billing/test_proof_of_presence.py`, and
`test_verification_without_a_probe_byte_waits_for_a_tcp_keepalive` in `tests/unit/api/test_connections.py`.

**Cost.** Such a repeat waits for a round trip to its client, or up to 2 s if no byte is left. Not measured.
