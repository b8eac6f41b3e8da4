# rewrites-12: some uncommon schemas that 0.6.0 served get 400

Status: open

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** (1) A key pattern with a count, such as `^.{1,32}$`, beside a schema in `additionalProperties`. (2) An `allOf` of two objects with
the same key pattern, of which one has `additionalProperties`. (3) A union with `multipleOf` 0.01 and 1000 at the same key, below an `allOf`. Each
showed through routers. Of 638 ordinary schemas, none was newly refused. Also in 0.6.0, `multipleOf: 1048576` exceeds the compiler's time.

**Cause.** (1) llguidance runs out of fuel when it proves the pattern disjoint from the added pattern of disputed characters. (2) Each object is
rewritten alone, and llguidance merges only patterns with equal text. (3) `_list_intersected_groups` puts a union's alternatives into one group.

**Fix.** None has been tried. The rewrites stay, because without them an accepted answer could violate its schema, and a 400 costs nothing. For (2),
equal patterns need one rewriting; for (3), each alternative needs a group of its own.

**Test.** Expected to fail: `test_rewrites_12_schema_that_needs_a_rewrite_compiles` in `tests/known_issues`.
