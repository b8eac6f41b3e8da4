# buffers-2: a delayed streaming attempt makes a buffered answer chargeable

**Found by** an independent tester of the fixes to a stream's life (a model).

**How it showed.** A streaming attempt waited at a paused router, and arrived during its non-streaming repeat, which
then closed. The caller paid 353 credits without any response.

**Cause.** The leader proposes ACKNOWLEDGE for any streaming reader. That reader's response, and so its verification,
begins only after the record has committed.

**Fix.** By the rule of [buffers-1](buffers-1-half-open-repeat-is-billed.md), the reader is verified with a byte of its
status line, and only then is ACKNOWLEDGE proposed. Until that commits, it gets neither the receipt nor tokens.

**Test.** `test_half_open_streaming_attempt_leaves_a_buffered_answer_free` in `tests/simulation/billing/test_proof_of_presence.py`.

**Cost.** A streaming repeat of a buffered answer begins one round trip later. Not measured. A network failure between
its verification and its response is [open-7](open-7-half-open-caller-is-charged.md).
