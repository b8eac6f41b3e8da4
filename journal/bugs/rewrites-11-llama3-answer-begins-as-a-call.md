# rewrites-11: with `llama3`, a JSON answer that begins exactly as a call becomes one

**Status.** Open.

**Found by** us, while fixing [apps-14](apps-14-llama3-json-answer-becomes-call.md).

**How it showed.** A format declares `name` and then `parameters`, and the model's answer has a tool's name in `name`. With the usual spacing, the grammar then allows only that tool's arguments.

**Cause.** This format has no marker, so the call and the answer can be the same bytes. The answer must omit the space after its first comma, which nothing tells the model.

**Failed attempts and rejected options.** No parser can separate equal texts. Preferring the answer would turn real calls into content. Refusing such a request would also refuse those that work, and a note in the prompt would change the prompt that the caller wrote. We built none of these.

**Test.** `test_rewrites_11_llama3_answer_may_have_a_tools_name_and_parameters` in `tests/known_issues/test_schema_issues.py` is expected to fail.
