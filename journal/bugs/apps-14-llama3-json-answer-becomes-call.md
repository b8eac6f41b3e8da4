# apps-14: with `llama3`, a JSON answer that began with `name` became a call

**Status.** Fixed from cluster version 3 on.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The model preferred `{"name": "Alice"}`, and the answer was a call of `delete_user`.

**Cause.** The grammar and the parser took `{"name": "` for the trigger. A JSON answer needed `{"name":"`, which nothing told the model.

**Fix.** From cluster version 3 on, text is a call only at `{"name": "NAME", "parameters": `. The stream's `CallFormat` records that rule, so earlier streams are read as before. Beside a format, the answer has its usual
spacing, and its root cannot have the key `parameters` unless the schema declares it. If that key could then directly follow `name`, the answer has `,` without a space instead.

**Failed attempts and rejected options.** Applying it below version 3 would let a router of 0.6.0 take the text for a call with unverified arguments. The separator alone, for every schema, would still turn `{"name": "greet", "age": 7}` into a call of a tool `greet`. A schema whose own answer can begin as a call of one of the tools does is [refused](rewrites-11-llama3-answer-begins-as-a-call.md).

**Test.** `test_llama3_json_answer_that_begins_with_a_name_is_content` in `tests/unit/api/test_tool_calls.py`, and the random answers of that file.

**Cost.** A streamed answer holds back a first `name` while it could be a tool's. Beside tools, `json_object` cannot have a top-level `parameters`. A call of an unknown tool is now text, instead of a call of another tool. A simulated worker of 0.6.0 writes text instead of an optional call.
