# rewrites-5: a `$ref` pointed at a subschema that the rewriting had replaced

**Status.** Fixed.

**Found by** an independent test of the unreleased fixes (run by a model).

**How it showed.** A `$ref` to an `additionalProperties` of `{}` got 400 with "schema is false".

**Cause.** The rewriting replaces or removes `additionalProperties`, `additionalItems` and the keys of `patternProperties`.

**Fix.** Each `$ref` is resolved against its base URI, with `$id` and anchors. If one leads below such a keyword, all get a copy of their target in `$defs`, and the identifiers are removed.

**Failed attempts and rejected options.** The first fix resolved only pointers from the root, and did nothing beside a nested `$id`. Copying only the one target would repeat its identifiers, and change the base of its own references.
The `referencing` package would have been a new dependency of every router.

**Test.** `test_only_the_valid_text_is_accepted` in `tests/unit/grammar/test_rewriting.py`. Of 300 random schemas with nested `$id`s, the 167 that compiled gave no answer that `jsonschema` refused.

**Cost.** More passes over the schema. One with such a `$ref` holds each target twice.
