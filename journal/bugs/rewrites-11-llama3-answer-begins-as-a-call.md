# rewrites-11: with `llama3`, a JSON answer that begins exactly as a call becomes one

**Status.** Fixed from cluster version 3 on.

**Found by** us, while fixing [apps-14](apps-14-llama3-json-answer-becomes-call.md).

**How it showed.** A format declares `name` and then `parameters`, and the model's answer has a tool's name in `name`. Through real routers, `{"name": "greet", "parameters": 7}` became a call of `greet`.

**Cause.** This format has no marker, so the call and the answer can be the same bytes. The answer must omit the space after its first comma, which nothing tells the model.

**Fix.** The compiler answers 400 if the grammar would need that spacing, and the schema's own matcher accepts `{"name": "TOOL", ` for a tool that may be called. The message names two remedies. No stream starts, so nothing is charged.

**Failed attempts and rejected options.** No parser can separate equal texts. Preferring the answer would turn real calls into content, and a note in the prompt would change the prompt that the caller wrote.
Putting `parameters` first would force every answer that begins with `name` into a call. We first rejected the refusal, because some such requests get the answer that they want. But the others run a tool that the model did not choose.

**Test.** `test_llama3_format_whose_answer_would_become_a_call_is_refused` in `tests/unit/api/test_tool_calls.py`. The expected-to-fail test had demanded that the grammar accept the text as an answer, which the parser cannot tell from a call.

**Cost.** Those requests are refused. So is one whose root is composed, begins with `name`, and has `parameters` only deeper, although it could be served. In release 0.6.0, every such answer became a call.
