# words-4: ordinary Chinese prompts were tokenized one at a time

**Found by** an independent tester of the fixes to permits and closes (a model).

**How it showed.** 88 of 200 requests of 800 characters got 429 from an idle fleet.

**Cause.** The fix of [permits-3](permits-3-short-prompts-crash-small-stacks.md) ended a word only at whitespace.

**Fix.** Punctuation after a Chinese or Japanese letter ends one too. Nothing else was tried.

**Test.** `test_ordinary_chat_needs_no_permit`.

**Cost.** 768 characters of another script without whitespace still need a permit.
