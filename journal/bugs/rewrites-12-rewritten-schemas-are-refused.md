# rewrites-12: some uncommon schemas that 0.6.0 served get 400

Status: fixed, except for a key pattern with a count over about 180 beside a schema in `additionalProperties`

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** (1) A key pattern with a count, such as `^.{1,32}$`, beside a schema in `additionalProperties`. (2) An `allOf` of two objects with
the same key pattern, of which one has `additionalProperties`. (3) A union with `multipleOf` 0.01 and 1000 at the same key, below an `allOf`. Each
showed through routers. Of 638 ordinary schemas, none was newly refused. Also in 0.6.0, `multipleOf: 1048576` exceeds the compiler's time.

**Cause.** (1) llguidance runs out of fuel when it proves the pattern disjoint from the added pattern of disputed characters. (2) Each object is
rewritten alone, and llguidance merges only patterns with equal text. (3) `_list_intersected_groups` put a union's alternatives into one group.

**Fix.** If llguidance refuses the rewriting, the compiler tries one that forbids the same characters in the keys of every object with patterns, and then one that
allows only ASCII there. Neither is tried if it would forbid a declared key. For divisors, each choice of alternatives is a group of its own, up to 32.
All three cases now get their answer through real routers. Of 600 random schemas of these kinds, the 459 that compiled gave no answer that `jsonschema` refused.

**What failed.** The proof has a fixed fuel, and visits each count. These are the largest counts for which it succeeds:

| Forbidden keys | `.` | `\S` | `[a-z]` |
|---|---|---|---|
| With a disputed character | 23 | 14 | 191 |
| The same, anchored at the first one | 27 | 16 | 191 |
| With a line break, or not ASCII (the last retry) | 189 | 189 | 189 |
| The same, anchored | 229 | 193 | 193 |

An `allOf` does not avoid the proof, because llguidance merges its patterns first. Without the added pattern, `"a\n"` gets only one of the two schemas that validators may give it.
So a larger count still gets 400, which costs nothing.

**Test.** `test_only_the_valid_text_is_accepted` and `test_schema_that_no_rewriting_enforces_exactly_is_refused` in `tests/unit/grammar/test_rewriting.py`.
Expected to fail: `test_rewrites_12_key_pattern_with_a_large_count_compiles_beside_additional_properties` in `tests/known_issues`.

**Cost.** A schema with key patterns that llguidance refuses is compiled up to three times as often. After the last retry, the model cannot write a key that is not ASCII in an object with patterns.
