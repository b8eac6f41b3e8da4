# rewrites-6: some keys evaded `patternProperties`

**Status.** Fixed.

**Found by** an independent test of the unreleased fixes (run by a model).

**How it showed.** With `^[a-z]+$` for integers, a worker wrote `{"amount\n": "unlimited"}`, which Python's `jsonschema` rejects. In a closed object, a declared key `é` did not get the schema of `\W`, which matches it in JavaScript.

**Cause.** Python's `$` also matches before a final newline, and only classes were widened. A closed object has narrowed patterns, which llguidance also applies to its declared keys. We knew both, and our property test avoided them.

**Fix.** A widened `$` is `\n?$`. A declared key gets the schema of each pattern whose widened form matches it. Closed objects are also checked for [overlaps](rewrites-4-disjoint-key-patterns.md) in any dialect.

We then tried 80 answers with unusual keys on each of 1,500 drawn objects. Before the fix, 705 accepted answers were invalid, and 26 after it: llguidance writes a declared key with a control character
even where no other string may have one. Such a key is now forbidden too, and none was left.

**Failed attempts and rejected options.** Widening `$` alone would have refused every anchored pattern beside a schema in `additionalProperties`. There, keys cannot have a line break instead.

**Test.** `test_only_the_valid_text_is_accepted` in `tests/unit/grammar/test_rewriting.py`. `test_random_schemas.py` no longer replaces `$`, and declares `é`.

**Cost.** A key pattern with a redundant anchor, such as `^(?:a$|b)$`, gets 400 in an open object.
