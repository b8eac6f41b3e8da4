# apps-3: a verifier died of its cache, and a valid request was blamed

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A wallet with 128 tools that varied got `invalid_prompt` after about 110 requests.

**Cause.** The cache held 512 compiled grammars of any size, at 5 to 9 MB each, in a process with 1 GiB.

**Fix.** The cache holds an estimated 128 MiB. A wallet gets up to four isolated processes once one has 2 MiB of grammars, so open matchers do not exhaust it either. The largest process mapped 163 MiB in the same scenario, with a property's name varied instead of its description.

**Test.** `test_cache_of_compiled_grammars_is_bounded_in_bytes` in `tests/unit/grammar/test_verifier.py`, and `test_wallet_gets_another_isolated_process_when_one_is_full` in `tests/simulation/streams/test_grammars.py`.

**Cost.** Large grammars leave the cache sooner. llguidance reports no size, so the bound is an estimate.
