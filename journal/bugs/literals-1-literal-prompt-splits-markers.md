# literals-1: a literal prompt spelled the template's markers as text

Status: fixed

**Found by** an independent test of that fix (run by a model), before any release had it.

**How it showed.** A model's `<tool_call>` was a control token, and a message ended with `<`. All three greedy answers differed from llama-server's.

**Cause.** A prompt with an escape is [tokenized in parts](../literal-prompts.md), between its control tokens, and the markers were not in that list.

**Fix.** The prompt is split at the markers too. They are not escaped in messages, because templates search earlier answers for them.

**Test.** `test_marker_stays_one_token_beside_a_message_that_needs_escapes` in `tests/integration/llama/test_prompts.py`.

**Cost.** None.
