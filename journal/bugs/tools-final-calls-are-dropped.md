# The calls of a final assistant message were dropped from the prompt

Status: fixed

**Found by** a tester (a model).

**Cause.** llama-server continues a final `assistant` message. In build 9222, `/apply-template` renders only that message's
text, and omits its `tool_calls` without an error. It renders the same calls when a result follows them.

**Fix.** `convert_tool_messages`, which all three APIs use, refuses a request whose last message has calls.

**Test.** `test_calls_in_the_last_message_are_refused` in `tests/unit/api/test_tool_calls.py`.
