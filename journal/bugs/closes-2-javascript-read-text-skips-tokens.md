# closes-2: iteration after a failed `readText` skipped tokens in JavaScript

**Found by** the fixer of [connectors-18](connectors-18-interrupted-read-skips-tokens.md) (a model), in a search for the
same mistake.

**How it showed.** Iterating over a stream after a failed `readText` omitted the tokens that the call had collected,
without an error.

**Cause.** `readText` advanced `nextOffset` with each read, but returned the text only at the end.

**Fix.** `nextOffset` counts only the tokens that the caller got, so the iteration starts with the others.

**Test.** `test_javascript_iteration_after_a_failed_read_text_loses_no_token`.

**Cost.** None was recorded.
