# generations-2: a reader that was ahead of a forced end got 400

Status: fixed

**Found by** an independent tester of the ledger's generations (a model).

**How it showed.** A follower missed 1.5 s of tokens, the other two routers were lost, and `segment force-close` ended the stream
with 27 tokens. A client that resumed with `after=59` got 400 `invalid`, and never `journal_lost`.

**Cause.** `build_update` refused every offset beyond an ended stream's `token_count`, although a forced close may lose delivered tokens.

**Fix.** For `journal_lost`, the limit is `max_tokens`, as for an open stream. The reader gets the end at once. Open and archived streams
share that function. The OpenAI encodings read from offset 0, and were not affected.

**Test.** `test_offset_beyond_the_end_is_valid_only_if_tokens_may_be_lost` in `tests/unit/streams/test_reader_limits.py`.

**Cost.** For such a stream, a wrong offset up to `max_tokens` is no longer reported as one.
