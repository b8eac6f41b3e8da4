# credits-3: a non-streaming caller paid in full although its router had seen it leave

**Status.** Fixed.

**Found by** an independent test at the peak's density (run by a model), and confirmed with [a client on its own core](../verification-after-pauses.md#a-client-on-its-own-core).

**How it showed.** 45 of 1,931 keyless callers that left before any response were charged for the whole answer, up to 0.35 s after the probe.

**Cause.** They had acknowledged the probe, so END was committing. That window counted as unavoidable, but their router saw the close before it wrote the response.

**Fix.** That router refunds the answer through `LostAnswers`. A client that had half-closed before the probe still pays. The budget applies, because a caller can choose the moment while the worker keeps its pay.

**Failed attempts and rejected options.** Checking the connection when END arrives left 7 of 47, because the handler writes the response in a later iteration. It is now checked there, which left 2 of 46.
A caller with a key gets no refund, because its repeat gets that answer.

**Test.** `test_whole_answer_is_free_if_its_caller_leaves_while_its_end_commits` and `test_half_closed_caller_pays_for_its_whole_answer` in `tests/simulation/billing/test_undelivered_answers.py`.

**Cost.** Up to two `getsockopt` calls for each non-streaming answer. The refund is lost if the router stops within about a second.
