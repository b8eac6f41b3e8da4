# apps-12: a worker chose any value by repeating a key with an escape

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** `{"account": "alice", "amount": 5, "\u0061mount": 1000000}` ended as `tool_calls` under a maximum of 100, and the worker was paid.

**Cause.** llguidance excludes declared names from the additional keys by their spelling, and allows `\uXXXX` for any character of an additional key.

**Fix.** The compiler replaces an open object's additional keys by a pattern, for which llguidance has one spelling of each key. Where that pattern cannot be added, the whole schema gets no `\u`.

**Failed attempts and rejected options.** Forbidding `\u` everywhere would take characters such as ESC from the values of every pydantic schema. A check in the verifier would blame correct workers, whose masks allow the escape. See [the design](../exact-schemas.md).

**Test.** `tests/unit/grammar/test_rewriting.py`, and the property test in `test_random_schemas.py`.

**Cost.** A matcher for one open object takes 0.53 ms instead of 0.48, and for 51 of them 7.5 ms instead of 3.0. Verifying takes as long as before.
