# words-2: U+001F in a long word avoided the permit

**Found by** an independent tester of the fixes to permits and closes (a model).

**How it showed.** Eight such prompts crashed all eight llama-servers with stacks of 2 MiB.

**Cause.** The fix of [permits-3](permits-3-short-prompts-crash-small-stacks.md) used `str.split`, which takes U+001C to
U+001F for whitespace. The pre-tokenizer does not.

**Fix.** Only a space, a tab or a line break counts as whitespace. Nothing else was tried.

**Test.** `test_short_prompt_with_a_long_word_needs_a_permit`.

**Cost.** None.
