# pricing-11: tools without `parameters` were billed for more than the formula

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** Ten such tools cost 350 prompt credits instead of 160.

**Cause.** The count included the empty schema that the router adds to each.

**Fix.** The count subtracts those bytes. The worker's prompt is unchanged.

**Test.** `test_prompt_count_has_only_the_parameters_that_the_client_sent` in `tests/unit/api/test_tool_calls.py`.

**Cost.** None.
