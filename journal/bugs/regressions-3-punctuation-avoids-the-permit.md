# regressions-3: a Chinese letter and an exclamation mark inside a long word avoided the permit

**Found by** an independent tester of the fixes to drains, permits and retries (a model).

**How it showed.** Eight concurrent prompts crashed 8 of 8 llama-servers with the pre-tokenizers `viking` and `bloom`,
at stacks of 2 and 4 MiB.

**Cause.** The fix of words-4 ended a word at seven punctuation marks, without checking llama.cpp's patterns. That of
`bloom`, which `viking` shares, splits at only three of them.

**Fix.** Only those three end a word: the two commas and the full stop. Nothing else was tried.

**Test.** `test_punctuation_that_some_pre_tokenizers_keep_inside_a_word_ends_none`.

**Cost.** 768 Chinese characters without whitespace, a comma or a full stop need a permit.
