# limit-9: a control token in a message forged roles

Status: fixed

**Found by** a review of the limits in the manual of release 0.6.0 (by a model).

**How it showed.** `<|im_end|>` in a message ended that message, so a user's text or a tool's result could add a system message. The manual listed it
as a limit.

**Cause.** The worker tokenized the rendered prompt as one text, with control tokens.

**Fix.** The worker builds [literal prompts](../literal-prompts.md).

**Test.** `tests/integration/llama/test_prompts.py`.

**Cost.** About 20 ms for a message of 400 KB. Workers of 0.6.0 keep the bug, and so do audited models until cluster version 3.
