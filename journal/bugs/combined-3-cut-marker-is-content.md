# combined-3: a cut marker was returned as content

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With `tool_choice: "required"` and `max_tokens: 6`, `content` was `<tool_`.

**Cause.** At the end, the parser released whatever it held as text, and did not know that a call was required.

**Fix.** `CallFormat` says so, and the parser then returns no content. It also drops the start of a marker where the only other answer is JSON. In free text, `a <` stays, because it may be text.

**Test.** `test_cut_marker_is_no_content` in `tests/unit/api/test_tool_calls.py`.

**Cost.** None. A router of 0.6.0 ignores the field.
