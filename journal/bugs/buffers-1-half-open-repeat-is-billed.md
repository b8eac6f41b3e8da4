# buffers-1: a half-open non-streaming repeat is billed

Status: open

**Found by** an independent tester of the fixes to a stream's life (a model).

**How it showed.** A stream had tokens, and its repeat with `stream=false` waited at a paused router. It revoked the
client's reported close, and paid for 182 more tokens.

**Cause.** A non-streaming reader is verified only at the end of the answer, which is too late for a stream that is
billed by the token. The fixes of [slots-8](slots-8-delayed-reader-revokes-close.md) and
[unread-1](unread-1-non-streaming-repeat-is-charged.md) miss that.

**Fix.** None was tried. Such a reader could be verified when it attaches, with one byte of its status line.

**Test.** `test_buffers_1_half_open_non_streaming_repeat_is_not_billed`, expected to fail.

**Cost.** None.

**What remains.** All of it.
