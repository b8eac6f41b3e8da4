# rewrites-10: with `mistral`, a stop string of U+0000 hid the calls

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** `stop: ["\u0000"]` gave an empty answer for a call.

**Cause.** Readers keep U+0000 for the trigger token, and matched stop strings against it. The leader sees no text there.

**Fix.** Readers of such a stream ignore stop strings with U+0000. Its grammar allows that character nowhere, so the leader cannot match them either.

**Test.** `test_trigger_that_is_a_control_token_matches_no_stop_string` in `tests/unit/api/test_tool_calls.py`.

**Cost.** None.
