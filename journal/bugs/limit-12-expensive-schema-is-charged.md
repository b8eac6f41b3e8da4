# limit-12: a schema that failed during its answer was charged

**Status.** Fixed.

**Found by** the developers of 0.6.0, who documented it as a limit. The ordinary patterns are from an independent test of release 0.6.0 (run by a model).

**How it showed.** With a vocabulary of 100,000 tokens, `^(\w+\s?){1,300}$` failed after 49 tokens and `^(\S+\s*){1,200}$` after 13. The incomplete JSON was charged.

**Cause.** The compiler tried a schema over single bytes. A worker's mask explores every token, and an ambiguous repetition then exceeds llguidance's fuel.

**Fix.** Those two forms are rewritten without ambiguity. Other counted repetitions are tried on a small vocabulary, and get 400. Workers have ten times the fuel. An answer that still fails
is refunded within the wallet's budget, also in a fleet of fewer than four workers, where it used to end as `no_replacement`. See [the design](../exact-schemas.md).

**Failed attempts and rejected options.** A refund without the budget would give free tokens to anyone whose schema fails after the useful part of the answer.

**Test.** `tests/unit/grammar/test_rewriting.py`, `test_keywords.py`, and `test_grammar_that_exhausts_a_small_fleet_is_refunded` in `tests/simulation/streams/test_grammars.py`.

**Cost.** 2 to 40 ms to compile each such pattern. Some patterns near the limit get 400 although they worked.
