# rewrites-5: a `$ref` pointed at a subschema that the rewriting had replaced

**Status.** Fixed for pointers from the root, in a schema without a nested `$id`. Open otherwise: see `tests/known_issues/test_schema_issues.py`.

**Found by** an independent test of the unreleased fixes (run by a model).

**How it showed.** A `$ref` to an `additionalProperties` of `{}` got 400 with "schema is false".

**Cause.** The rewriting replaces or removes `additionalProperties`, `additionalItems` and the keys of `patternProperties`.

**Fix.** Such a `$ref` first gets a copy of its target in `$defs`.

**Test.** `test_only_the_valid_text_is_accepted` in `tests/unit/grammar/test_rewriting.py`.

**Cost.** One more pass over the schema.
