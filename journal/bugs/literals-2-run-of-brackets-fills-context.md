# literals-2: a prompt with long runs of `<` got a false `context_length_exceeded`

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** With a template that has `split('</think>')`, 300 lines of 16 `<` were refused in a context of 2,048 tokens. The prompt had 908.

**Cause.** Each `<` before another got a placeholder, and each placeholder counts as at least one token.

**Fix.** A run of up to 64 equal characters shares one placeholder. Counting each as a fraction of a token would have raised the bound on the worker's
time by the same factor.

**Test.** `test_run_of_escaped_characters_counts_as_one_token` in `tests/unit/worker/test_llama_prompts.py`.

**Cost.** One more digit in each placeholder.
