# web-4: the page blamed the conversation's length for a key's token rate

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With 300 tokens a minute, "hi" got "The conversation is too long for the model".

**Cause.** Both refusals have the code `too_large`.

**Fix.** The page names the key's limit if the error's message does.

**Test.** `test_limits_of_a_key_are_named_as_the_cause`.

**Cost.** None.
