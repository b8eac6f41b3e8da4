# closes-1: iteration after a cancelled `read_text` skipped tokens in Python

**Found by** the fixer of [connectors-18](connectors-18-interrupted-read-skips-tokens.md) (a model), in a search for the
same mistake.

**How it showed.** Iterating over a stream after a cancelled or failed `read_text` omitted the tokens that the call had
collected, without an error.

**Cause.** `read_text` advanced `next_offset` with each read, but returned the text only at the end.

**Fix.** Tokens stay in the stream's buffer until the caller gets them.

**Test.** `test_iteration_after_a_cancelled_read_text_loses_no_token`.

**Cost.** `next_offset` no longer advances during `read_text`.
