# buffers-2: a delayed streaming attempt makes a buffered answer chargeable

Status: open

**Found by** an independent tester of the fixes to a stream's life (a model).

**How it showed.** A streaming attempt waited at a paused router, and arrived during its non-streaming repeat, which
then closed. The caller paid 353 credits without any response.

**Cause.** The leader proposes ACKNOWLEDGE for any streaming reader. That reader's response, and so its verification,
begins only after the record has committed.

**Fix.** None was tried. The reader would have to be verified before its response begins.

**Test.** `test_buffers_2_half_open_streaming_attempt_leaves_a_buffered_answer_free`, expected to fail.

**Cost.** None.

**What remains.** All of it.
