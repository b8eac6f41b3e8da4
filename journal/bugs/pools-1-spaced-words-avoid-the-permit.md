# pools-1: words with only single spaces between them avoided the permit

**Found by** an independent tester of the fixes to pools and permits (a model).

**How it showed.** Eight prompts crashed 8 of 8 llama-servers with the pre-tokenizer `exaone-moe` and stacks of 2 MiB.

**Cause.** Its pattern matches letters and single spaces as one word.

**Fix.** Each block of 768 characters also needs punctuation, a digit or other whitespace. Nothing else was tried.

**Test.** `test_letters_with_only_single_spaces_need_a_permit`.

**Cost.** Text without punctuation needs a permit.
