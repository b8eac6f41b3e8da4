# rewrites-2: divisors of different properties were refused together

**Status.** Fixed.

**Found by** an independent test of the unreleased fixes (run by a model).

**How it showed.** A `multipleOf` of 0.01 on one property and of 1000 on another got 400 if the schema had an `allOf` anywhere. Release 0.6.0 answered it.

**Cause.** The check for a 32-bit overflow took the least common multiple of the whole schema.

**Fix.** It combines only subschemas that may apply at the same path of a value, at or below an intersection. A `$ref` that is no pointer from the root counts as a reference to every subschema.

**Failed attempts and rejected options.** Grouping by the descendants of an intersection still refuses any object with an `allOf` at its root. Grouping by a property's name misses `$ref` and `patternProperties`.

**Test.** `test_only_the_valid_text_is_accepted` in `tests/unit/grammar/test_rewriting.py`, and two overflows in `test_keywords.py`.

**Cost.** The paths are visited only if all divisors together would overflow. Such a schema with 500 divisors compiles in 139 ms.
