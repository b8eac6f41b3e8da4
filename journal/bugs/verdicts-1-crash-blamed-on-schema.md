# verdicts-1: one crash of a back end was blamed on a trivial schema

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** The last worker's back end crashed once and stayed down. The stream ended as `invalid_prompt` instead of `no_replacement`, the
wallet's refund budget paid for it, and the worker was paid.

**Cause.** The fix for limit-12 let a small fleet's reports of harm suffice. A refusal of the grammar counts as such a report, but so does any restart
of a back end.

**Fix.** Only the workers that refused the grammar count for that rule.

**Test.** `test_crash_of_the_only_back_end_is_not_blamed_on_the_grammar` in `tests/simulation/streams/test_grammars.py`.

**Cost.** None.
