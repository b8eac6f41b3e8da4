# apps-6: a tool that was not strict lost the keywords beside an unsupported pattern

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** Beside a lookahead, `format: ipv4` gave `" café valley wind"`, and `maxLength: 8` gave long text.

**Cause.** `remove_unsupported_keywords` tried and removed a type's keywords as one group.

**Fix.** It adds them one at a time, and removes only one that fails with those before it. The pattern comes last.

**Test.** `test_lenient_tool_keeps_the_keywords_beside_an_unsupported_one` in `tests/unit/grammar/test_keywords.py`.

**Cost.** A schema that fails as a whole takes one small compilation for each such keyword, instead of each group.
