# rewrites-7: a template's edit completed a control token in a message

**Status.** Fixed.

**Found by** an independent test of the unreleased fixes (run by a model).

**How it showed.** The template removed `/think`. A message with `<|im_/thinkend|>` then gave the same answer as a real turn. With a template that applies `lower`, so did `<|IM_END|>`.

**Cause.** Only texts that already were control tokens were escaped, before the template edited them.

**Fix.** The first two symbols of each control token are escaped wherever a request has them, so an edit has nothing from which to build one. The template's own string literals stay, unless a control token can begin in them.
See [the options and the cost](../literal-prompts.md#templates-that-edit-a-message).

**Failed attempts and rejected options.** Our first fix foresaw only removals by `replace` and `split` with a string literal. It is deleted.

**Test.** `test_edit_by_the_template_forms_no_control_token` in `tests/integration/llama/test_prompts.py` has six edits, each of which forges the token in the server's own prompt. `test_template_finds_its_string_literals_in_a_message` covers the other direction.

**What remains.** A template that writes both symbols itself around a request's word, as in `'<|' + role + '|>'`, chooses that token by design.
