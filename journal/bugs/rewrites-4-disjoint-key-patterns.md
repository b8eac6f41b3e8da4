# rewrites-4: disjoint `patternProperties` overlapped after the rewriting

**Status.** Fixed.

**Found by** an independent test of the unreleased fixes (run by a model).

**How it showed.** `^\d+$` beside `^\D+$` in an open object got 400.

**Cause.** Each pattern became the union of its dialects, and `٣` is then in both.

**Fix.** If the unions overlap, keys may not have a character on which the dialects disagree. One more pattern gives such keys the schema `false`, and the others exclude those characters. llguidance's own check that patterns are disjoint confirms the result.
The same form serves a schema in `additionalProperties`, beside which most classes had been refused.

**Failed attempts and rejected options.** With the exact class of disputed characters for `\w`, llguidance's check exceeded its limit, so that class is all non-ASCII characters. Closing the object would forbid the valid key `a1`. Using this form everywhere would forbid keys needlessly, and its extra pattern overlaps those of an `allOf`.

**Test.** `test_only_the_valid_text_is_accepted` in `tests/unit/grammar/test_rewriting.py`. `test_random_schemas.py` now draws two patterns; 120 seeds passed.

**Cost.** One more compilation for an object with several patterns: 9.7 ms instead of 4.0 ms with `\d` and `\w`. `^(a|b$)` beside a schema in `additionalProperties` gets 400.
