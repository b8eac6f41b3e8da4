# rewrites-3: a request with many patterns exceeded the compiler's time

**Status.** Fixed.

**Found by** an independent test of the unreleased fixes (run by a model).

**How it showed.** About 150 patterns like `^[A-Z].{1,50}\.$` got 400. So did the single unanchored `.{20,200}`, as too expensive.

**Cause.** Each pattern with a large count had a trial of about 7 ms. And an unanchored count keeps a lexer state for each start of a match.

**Fix.** A request gets 24 trials. A later pattern that is too expensive ends its answer as `invalid_prompt` with a refund. A count at the very end of a pattern loses its maximum, which changes no match.

**Failed attempts and rejected options.** A time budget would make the verdict depend on the router's load. One trial for patterns that differ only in counts does not bound the others.

**Test.** `test_number_of_pattern_trials_is_bounded_for_each_request`, and `test_only_the_valid_text_is_accepted` in `tests/unit/grammar/test_rewriting.py`.

**Cost.** None. As the best of five, 40, 150 and 250 patterns took 230, 1,244 and 1,935 ms before, and 112, 134 and 157 ms after.
