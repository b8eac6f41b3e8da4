# apps-7: a `tool_choice` with one function gave several calls

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** About half of the answers had two to four calls of `send_payment`.

**Cause.** It was treated as `required` with one allowed tool.

**Fix.** Its grammar allows one call. The request's hash still has `parallel_tool_calls` as it was sent, so repeats match across releases.

**Test.** `test_named_function_is_called_once` in `tests/unit/api/test_tool_calls.py`.

**Cost.** A program that wants several calls of one function must use `allowed_tools`.
